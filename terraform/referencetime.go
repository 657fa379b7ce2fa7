package terraform

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	referenceTimeFile = "reference-time.json"
	// maxDeletionAge bounds the data that a deletion's backup can lack. It is the lifetime of a backup's attestation.
	maxDeletionAge = 24 * time.Hour
	maxClockSkew   = 5 * time.Minute
)

// referenceTime records when a workspace first read a plan.
type referenceTime struct {
	PlanDigest string    `json:"plan_digest"`
	Time       time.Time `json:"time"`
}

func readReferenceTime(directory string) (record referenceTime, err error) {
	path := filepath.Join(directory, referenceTimeFile)
	text, err := textfile.ReadFile(path, textfile.MaxSettingsBytes)
	if err == nil {
		err = json.Unmarshal(text, &record)
	}
	if err != nil {
		return record, fmt.Errorf("read %s, which 'declog plan' writes: %w", path, err)
	}
	return record, nil
}

// checkAge refuses a time that would understate a grant's duration, or let an old backup support a deletion.
func (r referenceTime) checkAge(plan *Plan) error {
	switch age := time.Since(r.Time); {
	case age < -maxClockSkew:
		return fmt.Errorf("%s has the time %s, which is ahead of the local clock", referenceTimeFile, r.Time.Format(time.RFC3339))
	case age > maxDeletionAge && slices.ContainsFunc(plan.document.ResourceChanges, deletesData):
		return fmt.Errorf("the plan deletes data, and its backups cover only the time until %s, more than %s ago; run 'declog plan' again",
			r.Time.Format(time.RFC3339), maxDeletionAge)
	}
	return nil
}

// renewReferenceTime stores plan.ReferenceTime, unless directory has a usable time for this plan.
func renewReferenceTime(directory string, plan *Plan) error {
	digest := hex.EncodeToString(plan.digest[:])
	if record, err := readReferenceTime(directory); err == nil && record.PlanDigest == digest && record.checkAge(plan) == nil {
		return nil
	}
	text, err := json.Marshal(referenceTime{PlanDigest: digest, Time: plan.ReferenceTime})
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, referenceTimeFile), text, 0o600)
}
