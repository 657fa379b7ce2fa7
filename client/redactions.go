package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ErrRedacted means that operators have redacted an item that the answer would hold. The client has verified the redaction.
var ErrRedacted = errors.New("evidence is redacted")

// confirmRedaction returns refusal unless that cites a redaction of the entry's item itemName, or of any item if that is empty.
// It then verifies the redaction, so that no validator can withhold other evidence from an audit.
func (c *Client) confirmRedaction(ctx context.Context, refusal error, index uint64, itemName string) error {
	redacted := findRedactedItem(refusal)
	if redacted == nil {
		return refusal
	}
	redaction, err := c.GetByIndex(ctx, redacted.GetRedactionIndex())
	if err != nil {
		return fmt.Errorf("fetch the redaction in entry %d: %s", redacted.GetRedactionIndex(), err.Error())
	}
	decision, err := c.GetByIndex(ctx, index)
	if err != nil {
		return requireExistence(err)
	}
	var manifest *pb.Manifest
	if decision.Entry.GetDecision() != nil {
		if manifest, err = c.GetManifest(ctx, decision); err != nil {
			return err
		}
	}
	for _, item := range manifest.GetItems() {
		hasDigest := func(digest []byte) bool { return bytes.Equal(digest, item.GetDigest()) }
		if (itemName == "" || itemName == item.GetName()) && slices.ContainsFunc(redaction.GetAction().GetRedaction().GetItemDigests(), hasDigest) {
			return &provenError{fmt.Errorf("%w: entry %d withholds item %q of entry %d", ErrRedacted, redaction.Index, item.GetName(), index)}
		}
	}
	return newVerificationError("entry %d does not redact the requested evidence of entry %d", redaction.Index, index)
}

func findRedactedItem(err error) *pb.RedactedItem {
	if refusal, hasCode := errors.AsType[*connect.Error](err); hasCode {
		for _, detail := range refusal.Details() {
			value, _ := detail.Value() // A malformed detail gives nil.
			if redacted, isRedacted := value.(*pb.RedactedItem); isRedacted {
				return redacted
			}
		}
	}
	return nil
}
