package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// cursor is a position in one log. Every change before it was applied or skipped.
type cursor struct {
	LogID     string `json:"log_id"`
	NextIndex uint64 `json:"next_index"`
	// ClaimID differs between executors, and lets one resume its own claim after a restart.
	ClaimID string `json:"claim_id"`
}

func readCursor(path, logID string) (cursor, error) {
	text, err := os.ReadFile(path)
	var position cursor
	if err == nil {
		err = json.Unmarshal(text, &position)
	}
	if err != nil {
		return cursor{}, fmt.Errorf("read cursor %s: %w", path, err)
	}
	if position.LogID != logID {
		return cursor{}, fmt.Errorf("cursor %s belongs to log %q, expected %q", path, position.LogID, logID)
	}
	return position, nil
}

// writeCursor replaces the file atomically, and returns once the new content is durable.
func writeCursor(path string, position cursor) error {
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(position), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
