package history

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	bufferBytes   = 1 << 20
	byteOrderMark = "\ufeff"
)

// Writer appends records to a history file. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	err    error
}

// Create creates a history file. It overwrites no other file.
func Create(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, buffer: bufio.NewWriterSize(file, bufferBytes)}, nil
}

// WriteRecord appends one line. Close returns the first error.
func (w *Writer) WriteRecord(record Record) {
	// An error text may quote bytes from a Byzantine validator.
	line, err := json.Marshal(record, jsontext.AllowInvalidUTF8(true))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.buffer.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
}

// Close flushes and closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.err, w.buffer.Flush(), w.file.Close())
}

// ReadFiles returns the union of several history files, which it opens with openFile.
func ReadFiles[File io.ReadCloser](openFile func(path string) (File, error), paths ...string) (*History, error) {
	h := &History{}
	for _, path := range paths {
		file, err := openFile(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(h.decodeRecords(file), file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return h, nil
}

func (h *History) decodeRecords(source io.Reader) error {
	reader := bufio.NewReaderSize(source, bufferBytes)
	if prefix, _ := reader.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = reader.Discard(len(prefix)) // The bytes are buffered.
	}
	decoder := jsontext.NewDecoder(reader, json.RejectUnknownMembers(true))
	for number := 1; ; number++ {
		var record Record
		if err := json.UnmarshalDecode(decoder, &record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("record %d: %w", number, err)
		}
		h.addRecord(record)
	}
}
