package api_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const tinyHotBytes = 512 << 10

// shrinkArchive lets validators delete local data a few seconds after its decision.
func shrinkArchive(source *pb.Genesis) {
	parameters := source.GetConfiguration().GetParameters()
	parameters.MaxProposalLifetimeMs, parameters.EvidenceTimeoutMs, parameters.SnapshotIntervalBlocks = 4000, 1000, 8
	parameters.LeaderTimeoutMs, parameters.ResponsiveWindowMs = 500, 2000
	parameters.Archive = &pb.ArchiveParameters{SegmentBytes: 16 << 10, IdempotencyWindowMs: 1, RetentionMs: time.Hour.Milliseconds()}
}

// submitUntilEvicted submits until no validator has the decision in its index, and returns all new decisions.
func (c *testCluster) submitUntilEvicted(t *testing.T, evicted *verify.Decision) (decisions []*verify.Decision) {
	for _, endpoint := range c.endpoints {
		service := connectAs(t, genesistest.ClientName, endpoint)
		for {
			err := getError(service.GetDecision(c.ctx, selectProposal(evicted.ProposalID[:])))
			if connect.CodeOf(err) == connect.CodeNotFound && strings.Contains(err.Error(), "Search covers earlier entries") {
				break
			}
			// Eviction takes about 60 proposals. Concurrent ones share their blocks.
			var group errgroup.Group
			batch := make([]*verify.Decision, 8)
			for offset := range batch {
				request := c.newRequest(uint64(100+len(decisions)+offset), workload.Valid)
				request.IdempotencyKey = client.BuildTimedKey(time.Now(), strconv.Itoa(len(decisions)+offset))
				group.Go(func() (err error) {
					batch[offset], err = c.client.Submit(c.ctx, request)
					return err
				})
			}
			require.NoError(t, group.Wait())
			decisions = append(decisions, batch...)
		}
	}
	return decisions
}

func TestEvictedEntriesAreServedThroughTheSameAPI(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	requests := []client.Request{c.newRequest(0, workload.Valid), c.newRequest(1, workload.Harmful)}
	committed, refused := require.Value(c.client.Submit(c.ctx, requests[0])), require.Value(c.client.Submit(c.ctx, requests[1]))
	later := c.submitUntilEvicted(t, refused)

	var group errgroup.Group
	for position, decision := range []*verify.Decision{committed, refused} {
		group.Go(func() error {
			full := require.Value(c.client.GetFullCertificate(c.ctx, require.Value(c.client.GetByID(c.ctx, decision.ProposalID))))
			if !proto.Equal(full.Entry, decision.Entry) || !slices.EqualFunc(full.Certificate.GetEvidence().GetContents(), requests[position].Bundle.Contents, bytes.Equal) {
				return fmt.Errorf("the full certificate of entry %d has another entry or other evidence", decision.Index)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
	readCount := 0
	for decision, err := range c.client.ReadLog(c.ctx, 0) {
		if readCount++; err != nil {
			t.Fatalf("reading entry %d: %v, %v", readCount-1, decision, err)
		}
	}
	var indexes []uint64
	query := &pb.SearchQuery{Client: genesistest.ClientName, Resource: requests[1].Change.GetResource(), Outcome: pb.Outcome_OUTCOME_REFUSED}
	for decision, err := range c.client.Search(c.ctx, query, 0) {
		indexes = append(indexes, require.Value(decision, err).Index)
	}
	if readCount < len(later) || !slices.Equal(indexes, []uint64{refused.Index}) {
		t.Errorf("read %d of %d entries, and found %v, expected [%d]", readCount, len(later)+2, indexes, refused.Index)
	}

	proposer := connectAs(t, "proposer", c.endpoints[0])
	requireCode(t, "search for another client", getError(proposer.Search(c.ctx, &pb.SearchRequest{Query: query})), connect.CodePermissionDenied)
	requireCode(t, "short ID", getError(proposer.Search(c.ctx, &pb.SearchRequest{Query: &pb.SearchQuery{ProposalId: []byte{1}}})), connect.CodeInvalidArgument)
	if own := require.Value(proposer.Search(c.ctx, &pb.SearchRequest{})); len(own.GetCertificates()) > 0 {
		t.Errorf("a proposer without entries found %d", len(own.GetCertificates()))
	}
}

func TestRetryAfterTheIdempotencyWindowReturnsTheFirstDecision(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	uncalibrated, request := c.newRequest(1, workload.Uncalibrated), c.newRequest(0, workload.Valid)
	escalation, first := require.Value(c.client.Submit(c.ctx, uncalibrated)), require.Value(c.client.Submit(c.ctx, request))
	c.submitUntilEvicted(t, first)
	for expectedIndex, repeated := range map[uint64]client.Request{escalation.Index: uncalibrated, first.Index: request} {
		if retried := require.Value(c.client.Submit(c.ctx, repeated)); retried.Index != expectedIndex {
			t.Errorf("the retry is decided at index %d, expected %d", retried.Index, expectedIndex)
		}
	}
	gateway := c.newClient(t, "proposer", c.endpoints...).WithIdentity(genesistest.ClientName, c.ClientKey)
	if relayed := require.Value(gateway.Submit(c.ctx, uncalibrated)); relayed.Index != escalation.Index {
		t.Errorf("the retry through a gateway without the reader role is decided at index %d, expected %d", relayed.Index, escalation.Index)
	}
	_, err := connectAs(t, "proposer", c.endpoints[0]).Search(c.ctx, &pb.SearchRequest{MinLedgerTimeMs: time.Now().Add(time.Hour).UnixMilli()})
	requireCode(t, "search ahead of ledger time", err, connect.CodeUnavailable)
}
