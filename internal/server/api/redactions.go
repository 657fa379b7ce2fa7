package api

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// redactionReaderCount reads check one redaction at once. It leaves half of the cached stripes to other reads.
const redactionReaderCount = 8

// isWithheld reports whether hasRedaction holds for this validator's redactions, or in a read-only one for those of any peer's anchor.
func (b *Backend) isWithheld(hasRedaction func(*storage.Redactions) bool) bool {
	return hasRedaction(b.Store.GetRedactions()) || slices.ContainsFunc(b.ListPeerRedactions(), hasRedaction)
}

func newPeerRedactionError(subject string, entryIndex uint64) error {
	return newError(connect.CodeUnavailable, "%s of entry %d is redacted according to a peer's anchor; if that peer lies, set archive.ignore_unconfirmed_redactions", subject, entryIndex)
}

// checkBundleNotRedacted refuses to read any part of a redacted bundle. It cites the redaction that lists the entry, if one does.
func (b *Backend) checkBundleNotRedacted(entry *pb.Entry) error {
	manifestDigest := governance.IdentifyBundle(entry).GetManifestDigest()
	if !b.isWithheld(func(r *storage.Redactions) bool { return r.FindBundle(manifestDigest) != nil }) {
		return nil
	}
	redacted := b.Store.GetRedactions().FindBundle(manifestDigest)
	if redacted == nil {
		return newPeerRedactionError("the evidence", entry.GetIndex())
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
		if b.isWithheld(func(r *storage.Redactions) bool { return r.ContainsItem(item) }) {
			return newPeerRedactionError(fmt.Sprintf("item %q", item.GetName()), entryIndex)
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
	// Each reader takes adjacent entries, which share their segments.
	listed := redaction.GetBundles()
	readers, ctx := errgroup.WithContext(ctx)
	for chunk := range slices.Chunk(listed, len(listed)/redactionReaderCount+1) {
		readers.Go(func() error { return s.compareBundles(ctx, chunk) })
	}
	return readers.Wait()
}

func (s *service) compareBundles(ctx context.Context, bundles []*pb.RedactedBundle) error {
	for _, listed := range bundles {
		backend, _, err := s.requireEntry(ctx, listed.GetEntryIndex())
		if err != nil {
			return err
		}
		actual, err := readHistory(ctx, backend, func(r *archive.Reader) (*pb.RedactedBundle, error) { return r.IdentifyBundle(listed.GetEntryIndex()) })
		if err != nil {
			return err
		}
		if !proto.Equal(listed, actual) {
			return newError(connect.CodeInvalidArgument, "the redaction's manifest_digest or shard_root differs from that of entry %d", listed.GetEntryIndex())
		}
	}
	return nil
}
