package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxManifestBytes bounds an encoded manifest with the framing of its contents.
const maxManifestBytes = bundle.MaxManifestBytes + 16*bundle.MaxItems

// GetBundle returns the evidence of a decision, verified against the manifest digest that its client signed.
func (c *Client) GetBundle(ctx context.Context, decision *verify.Decision) (*bundle.Bundle, error) {
	request := &pb.GetEvidenceRequest{Index: decision.Index}
	getContentBytes, stop := c.watchContentSize(ctx, decision)
	defer stop()
	return fetchEvidence(ctx, c, decision, request, getContentBytes, func(response *pb.GetEvidenceResponse) (*bundle.Bundle, error) {
		evidence := &pb.Evidence{Manifest: response.GetManifest(), Contents: response.GetContents()}
		return bundle.Open(evidence, getManifestDigest(decision), c.GetLatestEpoch().Parameters.GetMaxBundleBytes())
	})
}

// GetManifest returns the verified list of a decision's evidence items.
func (c *Client) GetManifest(ctx context.Context, decision *verify.Decision) (*pb.Manifest, error) {
	request := &pb.GetEvidenceRequest{Index: decision.Index, ManifestOnly: true}
	return fetchEvidence(ctx, c, decision, request, func() uint64 { return 0 }, func(response *pb.GetEvidenceResponse) (*pb.Manifest, error) {
		return response.GetManifest(), verifyManifest(decision, response.GetManifest())
	})
}

func verifyManifest(decision *verify.Decision, manifest *pb.Manifest) error {
	if digest := signing.HashManifest(manifest); !bytes.Equal(digest[:], getManifestDigest(decision)) {
		return fmt.Errorf("manifest has digest %s, expected %x", digest, getManifestDigest(decision))
	}
	return nil
}

// GetItem returns the verified content of one evidence item of a decision, or ErrNotFound.
func (c *Client) GetItem(ctx context.Context, decision *verify.Decision, name string) ([]byte, error) {
	manifest, err := c.GetManifest(ctx, decision)
	if err != nil {
		return nil, err
	}
	position := slices.IndexFunc(manifest.GetItems(), func(item *pb.Item) bool { return item.GetName() == name })
	if position < 0 {
		return nil, fmt.Errorf("%w: the evidence of entry %d has no item named %q", ErrNotFound, decision.Index, name)
	}
	request := &pb.GetEvidenceRequest{Index: decision.Index, ItemName: name}
	return fetchEvidence(ctx, c, decision, request, manifest.GetItems()[position].GetSize, func(response *pb.GetEvidenceResponse) ([]byte, error) {
		if count := len(response.GetContents()); count != 1 {
			return nil, fmt.Errorf("received %d items, expected 1", count)
		}
		return response.GetContents()[0], bundle.VerifyContent(manifest.GetItems()[position], response.GetContents()[0])
	})
}

func getManifestDigest(decision *verify.Decision) []byte {
	return decision.GetProposal().GetManifestDigest()
}

func getEvidenceHedgeDelay(decision *verify.Decision) time.Duration {
	return getHedgeDelay(2 * getPackedSize(decision))
}

func fetchEvidence[T any](ctx context.Context, c *Client, decision *verify.Decision, request *pb.GetEvidenceRequest, getContentBytes func() uint64, open func(*pb.GetEvidenceResponse) (T, error)) (T, error) {
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (T, error) {
		var zero T
		response, err := target.getService().GetEvidence(ctx, request)
		if err != nil {
			return zero, requireExistence(c.confirmRedaction(ctx, err, request))
		}
		value, err := open(response)
		if err != nil {
			return zero, newVerificationError("evidence of entry %d: %w", decision.Index, err)
		}
		return value, nil
	}
	return execute(ctx, c.pool, operation[T]{send: send, hedgeDelay: getEvidenceHedgeDelay(decision), getMaxBytes: func() uint64 { return getContentBytes() + maxManifestBytes }})
}

// watchContentSize returns a function that bounds the size of a decision's evidence. The entry has only the compressed size,
// so the bound is max_bundle_bytes until a slow download has fetched the manifest.
func (c *Client) watchContentSize(ctx context.Context, decision *verify.Decision) (getContentBytes func() uint64, stop func()) {
	var contentBytes atomic.Uint64
	contentBytes.Store(c.GetLatestEpoch().Parameters.GetMaxBundleBytes())
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(getEvidenceHedgeDelay(decision), func() {
		if manifest, err := c.GetManifest(ctx, decision); err == nil {
			var totalBytes uint64
			for _, item := range manifest.GetItems() {
				totalBytes += item.GetSize()
			}
			contentBytes.Store(totalBytes)
		}
	})
	return contentBytes.Load, func() {
		timer.Stop()
		cancel()
	}
}
