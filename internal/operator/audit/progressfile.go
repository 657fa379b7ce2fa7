package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

func newProgress(logID string, firstIndex uint64) *Progress {
	return &Progress{LogID: logID, FirstIndex: firstIndex, NextIndex: firstIndex, Outcomes: map[string]uint64{}, Failures: []Failure{}}
}

// OpenProgress reads the file at path, or creates it for a sweep from firstIndex. An empty path means no file.
func OpenProgress(path, logID string, firstIndex uint64) (*Progress, error) {
	content, err := textfile.ReadFile(path, textfile.MaxMessageBytes)
	if errors.Is(err, fs.ErrNotExist) {
		progress := newProgress(logID, firstIndex)
		return progress, progress.WriteFile(path)
	}
	progress := &Progress{}
	if err == nil {
		err = json.Unmarshal(content, progress)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if progress.LogID != logID || progress.NextIndex < progress.FirstIndex {
		return nil, fmt.Errorf("%s is not the state of an audit of log %s", path, logID)
	}
	return progress, nil
}

// WriteFile replaces the file by a rename, so that an interruption leaves the previous state. An empty path means no file.
func (p *Progress) WriteFile(path string) error {
	if path == "" {
		return nil
	}
	content, err := json.MarshalIndent(p, "", "  ")
	if err == nil {
		err = durable.WriteFile(path, append(content, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("%s is not saved: %w", path, err)
	}
	return nil
}
