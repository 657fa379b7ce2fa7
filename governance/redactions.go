package governance

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// DraftRedaction returns the unsigned action that redacts the named items, or all items if itemNames is empty.
// manifest is the verified manifest of the entry at entryIndex.
func (s State) DraftRedaction(reason string, entryIndex uint64, manifest *pb.Manifest, itemNames ...string) (*pb.SignedAction, error) {
	for _, name := range itemNames {
		if findNamed(manifest.GetItems(), name, (*pb.Item).GetName) < 0 {
			return nil, fmt.Errorf("the evidence of entry %d has no item named %q", entryIndex, name)
		}
	}
	var digests [][]byte
	for _, item := range manifest.GetItems() {
		if len(itemNames) == 0 || slices.Contains(itemNames, item.GetName()) {
			digests = append(digests, item.GetDigest())
		}
	}
	slices.SortFunc(digests, bytes.Compare)
	redaction := &pb.Redaction{EntryIndex: entryIndex, ItemDigests: slices.CompactFunc(digests, bytes.Equal)}
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Redaction{Redaction: redaction}}, nil)
}

// FindRedactedItem returns the record of the item with the given digest, or nil if it is not redacted.
func (s State) FindRedactedItem(digest []byte) *pb.RedactedItem {
	if position, isFound := s.searchRedactedItem(digest); isFound {
		return s.RedactedItems[position]
	}
	return nil
}

func (s State) searchRedactedItem(digest []byte) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.RedactedItems, digest, func(item *pb.RedactedItem, digest []byte) int { return bytes.Compare(item.GetDigest(), digest) })
}

// applyRedaction returns the state after the entry at entryIndex. It requires a new item, which prevents a replay.
func (s State) applyRedaction(redaction *pb.Redaction, entryIndex uint64) (State, error) {
	if len(redaction.GetItemDigests()) == 0 {
		return s, errors.New("redaction has no item digest")
	}
	next := s
	next.RedactedItems = slices.Clone(s.RedactedItems)
	for _, digest := range redaction.GetItemDigests() {
		if _, err := signing.DecodeDigest(digest); err != nil {
			return s, fmt.Errorf("item_digests: %w", err)
		}
		if position, isFound := next.searchRedactedItem(digest); !isFound {
			next.RedactedItems = slices.Insert(next.RedactedItems, position, &pb.RedactedItem{Digest: digest, RedactionIndex: entryIndex})
		}
	}
	if len(next.RedactedItems) == len(s.RedactedItems) {
		return s, fmt.Errorf("%w: all of its items are already redacted", ErrSuperseded)
	}
	return next, nil
}

func describeRedaction(redaction *pb.Redaction) []string {
	lines := []string{fmt.Sprintf("Redact these evidence items of entry %d for good, in every bundle that has them, with the rationales of those entries:", redaction.GetEntryIndex())}
	for _, digest := range redaction.GetItemDigests() {
		lines = append(lines, fmt.Sprintf("  sha256:%x", digest))
	}
	return lines
}
