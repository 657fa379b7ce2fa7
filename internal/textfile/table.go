package textfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
)

// maxHeaderLine is the last line on which the header may start; spreadsheets put titles above it.
const maxHeaderLine = 20

// Table is a CSV file with any usual delimiter and line end.
type Table struct {
	// Header holds the cells of the line HeaderLine, which counts from 1.
	Header     []string
	HeaderLine int
	reader     *csv.Reader
}

// OpenTable takes the first line that isHeader accepts as the header. expectedColumns is for the error.
func OpenTable(content []byte, expectedColumns string, isHeader func(cells []string) bool) (*Table, error) {
	content = bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	for line := 1; line <= maxHeaderLine && len(content) > 0; line++ {
		var text []byte
		text, content, _ = bytes.Cut(content, []byte("\n"))
		for _, delimiter := range ",;\t|" {
			if cells, _ := newRecordReader(bytes.NewReader(text), delimiter).Read(); isHeader(cells) { // A title need not be valid CSV.
				// Blank lines in place of the lines up to the header keep the reader's line numbers right.
				body := io.MultiReader(strings.NewReader(strings.Repeat("\n", line)), bytes.NewReader(content))
				return &Table{Header: cells, HeaderLine: line, reader: newRecordReader(body, delimiter)}, nil
			}
		}
	}
	return nil, fmt.Errorf("expected a header with the columns %s in the first %d lines", expectedColumns, maxHeaderLine)
}

func newRecordReader(source io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// ReadRecords calls handleRecord for each non-blank line below the header, and adds the line number to its error.
func (t *Table) ReadRecords(handleRecord func(line int, record []string) error) error {
	for {
		record, err := t.reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if strings.TrimSpace(strings.Join(record, "")) == "" {
			continue
		}
		line, _ := t.reader.FieldPos(0)
		if err := handleRecord(line, record); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}
