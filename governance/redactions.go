package governance

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxRedactedBundles is the number of entries that one redaction can list within MaxActionBytes.
const MaxRedactedBundles = 1000

// SelectItemDigests returns the digests of the named items of manifest, or of all items if itemNames is empty.
func SelectItemDigests(manifest *pb.Manifest, itemNames ...string) (digests [][]byte, err error) {
	for _, name := range itemNames {
		if findNamed(manifest.GetItems(), name, (*pb.Item).GetName) < 0 {
			return nil, fmt.Errorf("the evidence has no item named %q", name)
		}
	}
	for _, item := range manifest.GetItems() {
		if len(itemNames) == 0 || slices.Contains(itemNames, item.GetName()) {
			digests = append(digests, item.GetDigest())
		}
	}
	slices.SortFunc(digests, bytes.Compare)
	return slices.CompactFunc(digests, bytes.Equal), nil
}

// DraftRedaction returns the unsigned action that redacts items, and the bundles of the decisions in entries, which have them.
func (s State) DraftRedaction(reason string, itemDigests [][]byte, entries ...*pb.Entry) (*pb.SignedAction, error) {
	redaction := &pb.Redaction{ItemDigests: itemDigests}
	for _, entry := range entries {
		redaction.Bundles = append(redaction.Bundles, IdentifyBundle(entry))
	}
	slices.SortFunc(redaction.Bundles, func(a, b *pb.RedactedBundle) int { return cmp.Compare(a.GetEntryIndex(), b.GetEntryIndex()) })
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Redaction{Redaction: redaction}}, nil)
}

// IdentifyBundle returns the record by which a redaction lists the evidence of a decision.
func IdentifyBundle(entry *pb.Entry) *pb.RedactedBundle {
	decision := entry.GetDecision()
	return &pb.RedactedBundle{
		EntryIndex: entry.GetIndex(), ManifestDigest: decision.GetSignedProposal().GetProposal().GetManifestDigest(), ShardRoot: decision.GetEncoding().GetShardRoot(),
	}
}

// SearchRedactedBundle returns the position of the entry at entryIndex in bundles, which is in ascending order.
func SearchRedactedBundle(bundles []*pb.RedactedBundle, entryIndex uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(bundles, entryIndex, func(b *pb.RedactedBundle, index uint64) int { return cmp.Compare(b.GetEntryIndex(), index) })
}

// FindRedactedItem returns the record of the item with the given digest, or nil if it is not redacted.
func (s State) FindRedactedItem(digest []byte) *pb.RedactedItem {
	if position, isFound := s.searchRedactedItem(digest); isFound {
		return s.RedactedItems[position]
	}
	return nil
}

// CheckItemsNotRedacted returns an error that names the first redacted item of manifest.
func (s State) CheckItemsNotRedacted(manifest *pb.Manifest) error {
	for _, item := range manifest.GetItems() {
		if redacted := s.FindRedactedItem(item.GetDigest()); redacted != nil {
			return fmt.Errorf("entry %d has redacted the content of item %q", redacted.GetRedactionIndex(), item.GetName())
		}
	}
	return nil
}

func (s State) searchRedactedItem(digest []byte) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.RedactedItems, digest, func(item *pb.RedactedItem, digest []byte) int { return bytes.Compare(item.GetDigest(), digest) })
}

// applyRedaction returns the state after the entry at entryIndex. It requires a new item or bundle, which prevents a replay.
func (s State) applyRedaction(redaction *pb.Redaction, entryIndex uint64) (State, error) {
	if err := checkRedactionForm(redaction); err != nil {
		return s, err
	}
	next := s
	next.RedactedItems, next.RedactedBundles = slices.Clone(s.RedactedItems), slices.Clone(s.RedactedBundles)
	for _, digest := range redaction.GetItemDigests() {
		if position, isFound := next.searchRedactedItem(digest); !isFound {
			next.RedactedItems = slices.Insert(next.RedactedItems, position, &pb.RedactedItem{Digest: digest, RedactionIndex: entryIndex})
		}
	}
	for _, listed := range redaction.GetBundles() {
		if position, isFound := SearchRedactedBundle(next.RedactedBundles, listed.GetEntryIndex()); !isFound {
			record := proto.CloneOf(listed)
			record.RedactionIndex = entryIndex
			next.RedactedBundles = slices.Insert(next.RedactedBundles, position, record)
		}
	}
	if len(next.RedactedItems) == len(s.RedactedItems) && len(next.RedactedBundles) == len(s.RedactedBundles) {
		return s, fmt.Errorf("%w: all of its items and entries are already redacted", ErrSuperseded)
	}
	return next, nil
}

func checkRedactionForm(redaction *pb.Redaction) error {
	digests, bundles := slices.Clone(redaction.GetItemDigests()), redaction.GetBundles()
	if len(digests) == 0 || len(bundles) == 0 || len(bundles) > MaxRedactedBundles {
		return fmt.Errorf("redaction has %d item digests and %d bundles, expected at least 1, and 1 to %d", len(digests), len(bundles), MaxRedactedBundles)
	}
	for position, listed := range bundles {
		if position > 0 && listed.GetEntryIndex() <= bundles[position-1].GetEntryIndex() {
			return fmt.Errorf("redaction lists entry %d after entry %d, expected ascending order", listed.GetEntryIndex(), bundles[position-1].GetEntryIndex())
		}
		digests = append(digests, listed.GetManifestDigest(), listed.GetShardRoot())
	}
	for _, digest := range digests {
		if _, err := signing.DecodeDigest(digest); err != nil {
			return fmt.Errorf("redaction: %w", err)
		}
	}
	return nil
}

func describeRedaction(redaction *pb.Redaction) []string {
	lines := []string{"Redact these evidence items for good, and refuse new proposals that have them:"}
	for _, digest := range redaction.GetItemDigests() {
		lines = append(lines, fmt.Sprintf("  sha256:%x", digest))
	}
	lines = append(lines, fmt.Sprintf("All evidence and all rationales of these %d entries become unreadable:", len(redaction.GetBundles())))
	for _, listed := range redaction.GetBundles() {
		lines = append(lines, fmt.Sprintf("  entry %d, with manifest %x", listed.GetEntryIndex(), listed.GetManifestDigest()))
	}
	return lines
}
