package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ErrRedacted means that operators have redacted an item that the answer would hold. The client has verified the redaction.
var ErrRedacted = errors.New("evidence is redacted")

// ErrUnverifiableRedaction means that the validators withhold evidence for a redaction whose entry they lack, as a read-only backup does.
// It is no ErrRedacted, so an audit counts it as a failure.
var ErrUnverifiableRedaction = errors.New("the redaction cannot be verified")

// RedactionError is an ErrRedacted with the verified redaction that caused it.
type RedactionError struct {
	// EntryIndex is that of the decision whose evidence was requested.
	EntryIndex uint64
	Redaction  *verify.Decision
}

func (e *RedactionError) Error() string {
	return fmt.Sprintf("%v: entry %d withholds evidence of entry %d", ErrRedacted, e.Redaction.Index, e.EntryIndex)
}

func (e *RedactionError) Unwrap() error { return ErrRedacted }

// IsListed reports whether the redaction lists the entry. Otherwise validators may still serve its shards to each other.
func (e *RedactionError) IsListed() bool {
	_, isFound := governance.SearchRedactedBundle(e.Redaction.GetAction().GetRedaction().GetBundles(), e.EntryIndex)
	return isFound
}

// confirmRedaction returns refusal unless that cites a redaction of the requested evidence.
// It then verifies the redaction, so that no validator can withhold other evidence from an audit.
func (c *Client) confirmRedaction(ctx context.Context, refusal error, request *pb.GetEvidenceRequest) error {
	redacted := findRedactedItem(refusal)
	if redacted == nil {
		return refusal
	}
	redaction, err := c.GetByIndex(ctx, redacted.GetRedactionIndex())
	if errors.Is(err, ErrNotFound) {
		return &unverifiedError{kind: ErrUnverifiableRedaction, text: fmt.Sprintf(
			"validators report that the evidence of entry %d is redacted by entry %d, which they lack, as a read-only backup from before that entry does",
			request.GetIndex(), redacted.GetRedactionIndex())}
	}
	if err != nil {
		return fmt.Errorf("fetch the redaction in entry %d: %s", redacted.GetRedactionIndex(), err.Error())
	}
	decision, err := c.GetByIndex(ctx, request.GetIndex())
	if err != nil {
		return requireExistence(err)
	}
	action, confirmed := redaction.GetAction().GetRedaction(), &provenError{&RedactionError{EntryIndex: decision.Index, Redaction: redaction}}
	for _, listed := range action.GetBundles() {
		if bytes.Equal(listed.GetManifestDigest(), getManifestDigest(decision)) {
			return confirmed
		}
	}
	var manifest *pb.Manifest
	if decision.Entry.GetDecision() != nil && !request.GetManifestOnly() {
		if manifest, err = c.GetManifest(ctx, decision); err != nil {
			return err
		}
	}
	for _, item := range manifest.GetItems() {
		hasDigest := func(digest []byte) bool { return bytes.Equal(digest, item.GetDigest()) }
		if name := request.GetItemName(); (name == "" || name == item.GetName()) && slices.ContainsFunc(action.GetItemDigests(), hasDigest) {
			return confirmed
		}
	}
	return newVerificationError("entry %d does not redact the requested evidence of entry %d", redaction.Index, decision.Index)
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
