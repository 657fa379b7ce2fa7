package notify

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/signing"
)

const maxFileBytes = 4096

// cursor is a position in one log. No escalation below NextIndex awaits its delivery.
type cursor struct {
	LogID     string `json:"log_id"`
	NextIndex uint64 `json:"next_index"`
	// StartIndex is the size of the log at the first start. Below it, only open escalations are announced.
	StartIndex uint64 `json:"start_index"`
	// Checksum detects a damaged index, which would skip escalations.
	Checksum string `json:"checksum"`
}

func (c cursor) computeChecksum() string {
	return signing.Hash("notification-cursor", fmt.Appendf(nil, "%q %d %d", c.LogID, c.NextIndex, c.StartIndex)).String()
}

func readCursor(path string, logID signing.Digest) (position cursor, err error) {
	text, err := textfile.ReadFile(path, maxFileBytes)
	if err == nil {
		err = json.Unmarshal(bytes.TrimSpace(text), &position)
	}
	if err == nil && position.Checksum != position.computeChecksum() {
		err = errors.New("checksum does not match the other fields")
	}
	if err != nil {
		return cursor{}, fmt.Errorf("read cursor %s: %w", path, err)
	}
	if position.LogID != logID.String() {
		return cursor{}, fmt.Errorf("cursor %s belongs to log %s, expected log %s", path, position.LogID, logID)
	}
	return position, nil
}

func (c cursor) writeFile(path string) error {
	c.Checksum = c.computeChecksum()
	text, err := json.Marshal(c)
	if err == nil {
		err = durable.WriteFile(path, append(text, '\n'), 0o600)
	}
	if err != nil {
		return fmt.Errorf("write cursor %s: %w", path, err)
	}
	return nil
}
