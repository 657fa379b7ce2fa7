package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const maxBatchIndexes = 256

// GetManifests is GetManifest for decisions in ascending order, with far fewer requests. An element is nil if the entry has
// no evidence or a validator has left it out. That proves nothing: GetManifest returns the manifest or the verified cause.
func (c *Client) GetManifests(ctx context.Context, decisions []*verify.Decision) ([]*pb.Manifest, error) {
	return fetchEvidenceBatch(ctx, c, decisions, true, func(decision *verify.Decision, evidence *pb.Evidence) (*pb.Manifest, error) {
		return evidence.GetManifest(), verifyManifest(decision, evidence.GetManifest())
	})
}

// fetchEvidenceBatch returns the result of open, or nil, for each of decisions.
func fetchEvidenceBatch[T any](ctx context.Context, c *Client, decisions []*verify.Decision, isManifestOnly bool, open func(*verify.Decision, *pb.Evidence) (*T, error)) ([]*T, error) {
	var positions []int
	for position, decision := range decisions {
		if decision.Entry.GetDecision() != nil {
			positions = append(positions, position)
		}
	}
	results := make([]*T, len(decisions))
	for len(positions) > 0 {
		requested, request := positions[:min(len(positions), maxBatchIndexes)], &pb.GetEvidenceBatchRequest{ManifestOnly: isManifestOnly}
		for _, position := range requested {
			request.Indexes = append(request.Indexes, decisions[position].Index)
		}
		send := func(ctx context.Context, target *endpoint, _ []*sentRequest) ([]*T, error) {
			response, err := target.getService().GetEvidenceBatch(ctx, request)
			if err != nil {
				return nil, requireExistence(err)
			}
			opened := make([]*T, len(response.GetEvidence()))
			if len(opened) == 0 || len(opened) > len(requested) {
				return nil, newVerificationError("received the evidence of %d entries, expected 1 to %d", len(opened), len(requested))
			}
			for offset, evidence := range response.GetEvidence() {
				if evidence.GetManifest() == nil {
					continue
				}
				if opened[offset], err = open(decisions[requested[offset]], evidence); err != nil {
					return nil, newVerificationError("evidence of entry %d: %w", request.GetIndexes()[offset], err)
				}
			}
			return opened, nil
		}
		opened, err := execute(ctx, c.pool, operation[[]*T]{send: send, hedgeDelay: pageHedgeDelay})
		if err != nil {
			return nil, err
		}
		for offset, value := range opened {
			results[positions[offset]] = value
		}
		positions = positions[len(opened):]
	}
	return results, nil
}

// Verification describes an entry that has passed all checks of a full certificate.
type Verification struct {
	BallotCount   int
	EvidenceBytes uint64
}

// BatchVerifier makes the checks of GetFullCertificate for neighboring entries, and fetches and verifies each ballot once.
// It is safe for concurrent use.
type BatchVerifier struct {
	client         *Client
	requestTimeout time.Duration
	pages          *ballotCache
}

// NewBatchVerifier returns a verifier that waits at most requestTimeout for the evidence of a batch, and for each page of ballots.
func (c *Client) NewBatchVerifier(requestTimeout time.Duration) *BatchVerifier {
	return &BatchVerifier{client: c, requestTimeout: requestTimeout, pages: newBallotCache(c, requestTimeout)}
}

// VerifyDecisions takes verified entries in ascending order, such as those of ReadLog. It needs the reader role.
// An element is nil if the entry is not verified. That proves nothing: GetFullCertificate verifies it or returns the cause.
func (b *BatchVerifier) VerifyDecisions(ctx context.Context, decisions []*verify.Decision) ([]*Verification, error) {
	if len(decisions) == 0 {
		return nil, nil
	}
	requestCtx, cancel := context.WithTimeout(ctx, b.requestTimeout)
	defer cancel()
	var group errgroup.Group
	var bundles []*bundle.Bundle
	var pages [][]*verify.BallotPage
	group.Go(func() error { return b.compareReceipt(requestCtx, decisions[len(decisions)-1]) })
	group.Go(func() (err error) {
		bundles, err = fetchEvidenceBatch(requestCtx, b.client, decisions, false, func(decision *verify.Decision, evidence *pb.Evidence) (*bundle.Bundle, error) {
			return bundle.Open(evidence, getManifestDigest(decision), decision.Configuration.Parameters.GetMaxBundleBytes())
		})
		return err
	})
	group.Go(func() (err error) {
		pages, err = b.pages.resolvePages(ctx, decisions)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	results := make([]*Verification, len(decisions))
	for position, decision := range decisions {
		if decision.Entry.GetDecision() == nil { // Its certificate holds nothing beside the entry.
			results[position] = &Verification{}
		} else if opened := bundles[position]; opened == nil {
			continue
		} else if ballotCount, err := b.client.verifier.VerifyWithPages(decision, opened, pages[position]); err == nil {
			results[position] = &Verification{BallotCount: ballotCount, EvidenceBytes: opened.GetSize()}
		} else {
			b.pages.source.Store(nil) // It may have omitted ballots.
		}
	}
	return results, nil
}

// compareReceipt detects a fork between the source of the entries and that of receipts.
func (b *BatchVerifier) compareReceipt(ctx context.Context, listed *verify.Decision) error {
	certified, err := b.client.GetByIndex(ctx, listed.Index)
	if err == nil && !proto.Equal(certified.Entry, listed.Entry) {
		return newVerificationError("quorums have signed two different entries at index %d", listed.Index)
	}
	return err
}
