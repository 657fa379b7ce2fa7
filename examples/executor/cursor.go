package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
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

// cursorFile is the stored form of a cursor. The files of earlier releases have no checksum.
type cursorFile struct {
	cursor
	Checksum string `json:"checksum,omitempty"`
}

func (c cursor) computeChecksum() string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %d %q", c.LogID, c.NextIndex, c.ClaimID)))
}

func decodeCursor(text []byte) (cursor, error) {
	var stored cursorFile
	var fields map[string]any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(json.Unmarshal(text, &fields), decoder.Decode(&stored)); err != nil {
		return cursor{}, err
	}
	for _, name := range []string{"log_id", "next_index"} {
		if fields[name] == nil {
			return cursor{}, fmt.Errorf("field %q is missing", name)
		}
	}
	if expected := stored.computeChecksum(); fields["checksum"] != nil && stored.Checksum != expected {
		return cursor{}, fmt.Errorf("checksum is %q, expected %q", stored.Checksum, expected)
	}
	return stored.cursor, nil
}

func readCursor(path, logID string) (cursor, error) {
	text, err := os.ReadFile(path)
	var position cursor
	if err == nil {
		position, err = decodeCursor(text)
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
	if err := errors.Join(json.NewEncoder(file).Encode(cursorFile{position, position.computeChecksum()}), file.Sync(), file.Close()); err != nil {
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
