package pipeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/terraform"
)

// maxParallelReads keeps the largest bundles within maxPendingBytes.
const maxParallelReads = 16

// requestReader reads the requests of a plan. It is safe for concurrent use.
type requestReader struct {
	workspace      *terraform.Workspace
	maxBundleBytes uint64
	cluster        *client.Client
}

// measureBundles returns the size of each change's evidence, or the error of the first change that cannot be submitted.
func (r *requestReader) measureBundles(ctx context.Context) ([]int64, error) {
	sizes, failures := make([]int64, len(r.workspace.Changes)), make([]error, len(r.workspace.Changes))
	var group errgroup.Group
	var hasFailed atomic.Bool
	group.SetLimit(maxParallelReads)
	for index, change := range r.workspace.Changes {
		if hasFailed.Load() {
			break
		}
		group.Go(func() error {
			if request, err := r.readRequest(ctx, change); err == nil {
				sizes[index] = int64(min(request.Bundle.GetSize(), maxPendingBytes))
			} else {
				failures[index] = fmt.Errorf("resource %s: %w", formatAddress(change.Address), err)
				hasFailed.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // Each error is in failures.
	return sizes, cmp.Or(failures...)
}

func (r *requestReader) readRequest(ctx context.Context, change terraform.Change) (client.Request, error) {
	directory := r.workspace.GetEvidenceDirectory(change)
	evidence, err := client.ReadEvidenceDirectories(r.maxBundleBytes, directory, r.workspace.GetSharedEvidenceDirectory())
	if err != nil {
		return client.Request{}, err
	}
	// A refusal for lack of evidence would use up one of the change's few attempts.
	if len(evidence.Contents) == 0 && change.GetAction() != terraform.ActionUnmapped {
		return client.Request{}, fmt.Errorf("%s holds no evidence; see 'declog plan --help'", directory)
	}
	request := client.Request{Change: change.Change, Bundle: evidence}
	if change.CreatedAt.UnixMilli() > 0 { // The change's content determines that time, so a rerun has the same key.
		changeID, manifestDigest := signing.HashChange(change.Change), evidence.GetDigest()
		request.IdempotencyKey = client.BuildTimedKey(change.CreatedAt.Truncate(time.Second), fmt.Sprintf("%x%x", changeID[:16], manifestDigest[:16]))
	} else if search.FindAttestedTimeMs(evidence.Manifest) == 0 { // After a deletion by retention, validators require a time.
		request.ProposedAt = r.workspace.ReferenceTime
	}
	if err := r.cluster.CheckSecrets(ctx, request); errors.Is(err, client.ErrSecret) { // Any other error is that of ctx, which Submit reports.
		return client.Request{}, err
	}
	return request, nil
}
