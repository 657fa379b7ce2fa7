package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const itemSearchParallelism = 16

// ErrLostEvidence means that more than f validators report the evidence of an entry as lost.
var ErrLostEvidence = errors.New("evidence is lost")

// FindEntriesToRedact returns the decisions of the range that have any of the items, and that no redaction lists yet.
// It reads the manifest of each decision that readEntries yields, and calls reportProgress with each index.
// It skips, with a warning, an entry whose evidence is lost.
func (r LogRange) FindEntriesToRedact(ctx context.Context, cluster *client.Client, readEntries EntryReader, itemDigests [][]byte, reportProgress func(index uint64)) ([]*pb.Entry, error) {
	var mutex sync.Mutex
	var entries []*pb.Entry
	group, groupCtx := errgroup.WithContext(ctx)
	manifests := r.NewManifestBatcher(groupCtx, cluster, itemSearchParallelism)
	group.SetLimit(manifests.GetWindowSize())
	readErr := readEntries(r, groupCtx, cluster, func(decision *verify.Decision) error {
		reportProgress(decision.Index)
		getManifest := manifests.AddDecision(decision)
		group.Go(func() error {
			isMatch, err := hasUnlistedItem(getManifest, decision, itemDigests)
			if err != nil {
				return fmt.Errorf("read the manifest of entry %d: %w", decision.Index, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isMatch {
				entries = append(entries, decision.Entry)
			}
			return nil
		})
		return groupCtx.Err()
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(a, b *pb.Entry) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	return entries, readErr
}

// manifestSource is implemented by client.Client.
type manifestSource interface {
	GetManifest(context.Context, *verify.Decision) (*pb.Manifest, error)
	SurveyValidators(context.Context) client.Survey
}

// isReportedLost reports whether more than f validators have index among their lost entries.
func isReportedLost(survey client.Survey, index uint64) bool {
	reportCount := 0
	for _, status := range survey.ListHistoryStatuses() {
		if slices.ContainsFunc(status.GetArchive().GetLostEntries(), func(lost *pb.IndexRange) bool { return lost.GetFirst() <= index && index < lost.GetEnd() }) {
			reportCount++
		}
	}
	return reportCount > survey.Epoch.ByzantineCount
}

// NewManifestBatcher returns a Batcher whose results are those of fetchManifest.
func (r LogRange) NewManifestBatcher(ctx context.Context, cluster *client.Client, parallelism int) *Batcher[pb.Manifest] {
	return newBatcher(ctx, parallelism, func(ctx context.Context, decisions []*verify.Decision) ([]*pb.Manifest, error) {
		ctx, cancel := context.WithTimeout(ctx, GetBatchTimeout(r.Timeout))
		defer cancel()
		return cluster.GetManifests(ctx, decisions)
	}, func(ctx context.Context, decision *verify.Decision) (*pb.Manifest, error) {
		return r.fetchManifest(ctx, cluster, decision)
	})
}

// fetchManifest is Client.GetManifest with the range's timeout. It can also return ErrLostEvidence.
// A claim or a governance entry gets an empty manifest.
func (r LogRange) fetchManifest(ctx context.Context, cluster manifestSource, decision *verify.Decision) (*pb.Manifest, error) {
	if decision.Entry.GetDecision() == nil {
		return &pb.Manifest{}, nil
	}
	readCtx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	manifest, err := cluster.GetManifest(readCtx, decision)
	if err != nil && !errors.Is(err, client.ErrRedacted) && ctx.Err() == nil && isReportedLost(cluster.SurveyValidators(ctx), decision.Index) {
		return nil, fmt.Errorf("%w: %w", ErrLostEvidence, err)
	}
	return manifest, err
}

func hasUnlistedItem(getManifest func() (*pb.Manifest, error), decision *verify.Decision, itemDigests [][]byte) (bool, error) {
	isSelected := func(digest []byte) bool {
		return slices.ContainsFunc(itemDigests, func(selected []byte) bool { return bytes.Equal(selected, digest) })
	}
	manifest, err := getManifest()
	if refusal, isRedacted := errors.AsType[*client.RedactionError](err); isRedacted {
		return !refusal.IsListed() && slices.ContainsFunc(refusal.Redaction.GetAction().GetRedaction().GetItemDigests(), isSelected), nil
	}
	if errors.Is(err, ErrLostEvidence) {
		slog.Warn("the redaction omits an entry whose evidence is lost; extend it if that evidence returns", "index", decision.Index, "error", err)
		return false, nil
	}
	return slices.ContainsFunc(manifest.GetItems(), func(item *pb.Item) bool { return isSelected(item.GetDigest()) }), err
}
