package client

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/secrets"
)

// ErrSecret is the error of Request.CheckSecrets.
var ErrSecret = errors.New("secrets must not enter the log")

// CheckSecrets returns ErrSecret if the change or an evidence item holds a recognizable credential, or a Terraform plan
// or state, or an excerpt of one. The error names the item and the line, and quotes no value.
// Submit does not call it: call it first for any content that your program did not generate.
func (r Request) CheckSecrets() error {
	type part struct {
		name    string
		content []byte
	}
	parts := []part{
		{"the idempotency key", []byte(r.IdempotencyKey)},
		{"the change's resource", []byte(r.Change.GetResource())},
		{"the change's content", []byte(r.Change.GetContent())},
	}
	if r.Bundle != nil {
		for index, item := range r.Bundle.ListItems() {
			parts = append(parts,
				part{fmt.Sprintf("the name of evidence item %d", index+1), []byte(item.Name)},
				part{fmt.Sprintf("evidence item %q", item.Name), item.Content})
		}
	}
	for _, part := range parts {
		if err := secrets.ScanContent(part.content); err != nil {
			return fmt.Errorf("%s: %w; %w", part.name, err, ErrSecret)
		}
	}
	return nil
}
