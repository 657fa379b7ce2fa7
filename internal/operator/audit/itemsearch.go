package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const itemSearchParallelism = 16

// FindEntriesToRedact returns the decisions of the range that have any of the items, and that no redaction lists yet.
// It reads the manifest of each decision, and calls reportProgress with each index.
func (r LogRange) FindEntriesToRedact(ctx context.Context, cluster *client.Client, itemDigests [][]byte, reportProgress func(index uint64)) ([]*pb.Entry, error) {
	var mutex sync.Mutex
	var entries []*pb.Entry
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(itemSearchParallelism)
	readErr := r.ReadEntries(groupCtx, cluster, func(decision *verify.Decision) error {
		reportProgress(decision.Index)
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupCtx, r.Timeout)
			defer cancel()
			isMatch, err := hasUnlistedItem(ctx, cluster, decision, itemDigests)
			if err != nil {
				return fmt.Errorf("read the manifest of entry %d: %w", decision.Index, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isMatch {
				entries = append(entries, decision.Entry)
			}
			if len(entries) > governance.MaxRedactedBundles {
				return fmt.Errorf("more than %d entries up to index %d have the items, which is the limit of one redaction; redact a shorter range, and then extend it", governance.MaxRedactedBundles, decision.Index)
			}
			return nil
		})
		return groupCtx.Err()
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return entries, readErr
}

func hasUnlistedItem(ctx context.Context, cluster *client.Client, decision *verify.Decision, itemDigests [][]byte) (bool, error) {
	if decision.Entry.GetDecision() == nil {
		return false, nil
	}
	isSelected := func(digest []byte) bool {
		return slices.ContainsFunc(itemDigests, func(selected []byte) bool { return bytes.Equal(selected, digest) })
	}
	manifest, err := cluster.GetManifest(ctx, decision)
	if refusal, isRedacted := errors.AsType[*client.RedactionError](err); isRedacted {
		return !refusal.IsListed() && slices.ContainsFunc(refusal.Redaction.GetAction().GetRedaction().GetItemDigests(), isSelected), nil
	}
	return slices.ContainsFunc(manifest.GetItems(), func(item *pb.Item) bool { return isSelected(item.GetDigest()) }), err
}
