package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkBundleNotRedacted refuses to read any part of a redacted bundle. It cites the redaction that lists the entry, if one does.
func (b *Backend) checkBundleNotRedacted(entry *pb.Entry) error {
	redacted := b.Store.GetRedactions().FindBundle(governance.IdentifyBundle(entry).GetManifestDigest())
	if redacted == nil {
		return nil
	}
	listed := b.Replica.GetGovernance().RedactedBundles
	if position, isFound := governance.SearchRedactedBundle(listed, entry.GetIndex()); isFound {
		redacted = listed[position]
	}
	return newRedactionError("the evidence", entry.GetIndex(), &pb.RedactedItem{RedactionIndex: redacted.GetRedactionIndex()})
}

// checkNotRedacted refuses a response that would hold any of the items, for an entry that no redaction lists.
func (b *Backend) checkNotRedacted(entryIndex uint64, items ...*pb.Item) error {
	state := b.Replica.GetGovernance()
	for _, item := range items {
		if redacted := state.FindRedactedItem(item.GetDigest()); redacted != nil {
			return newRedactionError(fmt.Sprintf("item %q", item.GetName()), entryIndex, redacted)
		}
		if b.Store.GetRedactions().ContainsItem(item) {
			return newError(connect.CodeUnavailable, "item %q of entry %d is redacted by an entry that this validator does not have", item.GetName(), entryIndex)
		}
	}
	return nil
}

// newRedactionError returns a refusal whose detail lets the client verify it.
func newRedactionError(subject string, entryIndex uint64, redacted *pb.RedactedItem) error {
	detail, err := connect.NewErrorDetail(redacted)
	if err != nil {
		return err
	}
	refusal := connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s of entry %d is redacted by entry %d", subject, entryIndex, redacted.GetRedactionIndex()))
	refusal.AddDetail(detail)
	return refusal
}

// checkRedactedBundles compares a redaction with the entries that it lists, which the ledger no longer has.
func (s *service) checkRedactedBundles(ctx context.Context, action *ingress.Action, redaction *pb.Redaction) error {
	if action.DecidedIndex != nil { // Retention may have deleted the entries since.
		return nil
	}
	for _, listed := range redaction.GetBundles() {
		backend, _, err := s.requireEntry(ctx, listed.GetEntryIndex())
		if err != nil {
			return err
		}
		entry, err := backend.readEntry(ctx, listed.GetEntryIndex())
		if err != nil {
			return err
		}
		if !proto.Equal(listed, governance.IdentifyBundle(entry)) {
			return newError(connect.CodeInvalidArgument, "the redaction's manifest_digest or shard_root differs from that of entry %d", entry.GetIndex())
		}
	}
	return nil
}
