package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// The size limits of files. docs/reference/cli.md lists them.
const (
	// MaxSettingsBytes applies to a TOML file or a key.
	MaxSettingsBytes = 1 << 20
	// MaxMessageBytes applies to a message without evidence, such as a genesis, and to other JSON documents.
	MaxMessageBytes = 64 << 20
	// MaxCertificateBytes holds the largest bundle that a log can allow, in base64, with its ballots. It also applies to a draft.
	MaxCertificateBytes = 512 << 20
	// MaxRecordsBytes applies to a file with one record per line, such as votes.
	MaxRecordsBytes = 2 << 30
	// MaxHistoryBytes applies to the history of a fault run, which holds the whole log.
	MaxHistoryBytes = 16 << 30
)

// limitedFile fails once it has read more than maxBytes, because a pipe or a device has no size in advance.
type limitedFile struct {
	file                *os.File
	readBytes, maxBytes int64
}

func (f *limitedFile) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer)
	if f.readBytes += int64(count); f.readBytes > f.maxBytes {
		return 0, fmt.Errorf("%s exceeds the limit of %d bytes", f.file.Name(), f.maxBytes)
	}
	return count, err
}

func (f *limitedFile) Close() error { return f.file.Close() }

// OpenFile opens a file of at most maxBytes. It refuses a larger regular file without reading it.
func OpenFile(path string, maxBytes int64) (io.ReadCloser, error) {
	info, err := os.Stat(path)
	if err == nil && info.Size() > maxBytes {
		return nil, fmt.Errorf("%s has %d bytes, which exceeds the limit of %d bytes", path, info.Size(), maxBytes)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &limitedFile{file: file, maxBytes: maxBytes}, nil
}

// ReadBytes returns the unchanged content of a file of at most maxBytes.
func ReadBytes(path string, maxBytes int64) ([]byte, error) {
	file, err := OpenFile(path, maxBytes)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// ReadFile is ReadBytes with the conversion of NewReader.
func ReadFile(path string, maxBytes int64) ([]byte, error) {
	content, err := ReadBytes(path, maxBytes)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(NewReader(bytes.NewReader(content)))
}
