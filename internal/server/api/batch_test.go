package api_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestBatchesLeaveNoEntryOutInBothTiers(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	checkBatch := func(decisions ...*verify.Decision) {
		t.Helper()
		if position := slices.Index(require.Value(c.client.NewBatchVerifier(time.Minute).VerifyDecisions(c.ctx, decisions)), nil); position >= 0 {
			t.Errorf("entry %d is not verified", decisions[position].Index)
		}
		if position := slices.Index(require.Value(c.client.GetManifests(c.ctx, decisions)), nil); position >= 0 {
			t.Errorf("entry %d has no manifest", decisions[position].Index)
		}
	}
	first := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Harmful)))
	checkBatch(first)
	c.submitUntilEvicted(t, first)
	var decisions []*verify.Decision
	for decision, err := range c.client.ReadLog(c.ctx, 0) {
		decisions = append(decisions, require.Value(decision, err))
	}
	checkBatch(decisions...)
	checkBatch(slices.DeleteFunc(decisions, func(decision *verify.Decision) bool { return decision.Index%3 == 1 })...)
}

func TestBatchVerifierReadsAgainThePageAtTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	verifier := c.client.NewBatchVerifier(time.Minute)
	for number := range uint64(4) {
		decision := require.Value(c.client.Submit(c.ctx, c.newRequest(number, workload.Valid)))
		if require.Value(verifier.VerifyDecisions(c.ctx, []*verify.Decision{decision}))[0] == nil {
			t.Errorf("entry %d is not verified", decision.Index)
		}
	}
	service := connectAs(t, "reader", c.endpoints[0])
	tooMany := make([]uint64, 257)
	for position := range tooMany {
		tooMany[position] = uint64(position)
	}
	for description, indexes := range map[string][]uint64{"empty": nil, "descending": {1, 0}, "repeated": {1, 1}, "too many": tooMany} {
		requireCode(t, description, getError(service.GetEvidenceBatch(c.ctx, &pb.GetEvidenceBatchRequest{Indexes: indexes})), connect.CodeInvalidArgument)
	}
	requireCode(t, "absent entry", getError(service.GetEvidenceBatch(c.ctx, &pb.GetEvidenceBatchRequest{Indexes: []uint64{0, math.MaxUint64}})), connect.CodeNotFound)
	for _, request := range []*pb.ReadBallotsRequest{{MaxCount: 1}, {FirstHeight: 1}, {FirstHeight: 1, MaxCount: 257}} {
		requireCode(t, request.String(), getError(service.ReadBallots(c.ctx, request)), connect.CodeInvalidArgument)
	}
	if response := require.Value(service.ReadBallots(c.ctx, &pb.ReadBallotsRequest{FirstHeight: math.MaxUint64, MaxCount: 2})); len(response.GetBlocks()) > 0 || !response.GetIsLast() {
		t.Errorf("the response beyond the last block is {%v}", response)
	}
}

// checkBatchesWithhold takes entries in ascending order. repeated has the manifest of listed, and renamed has only its redacted item.
func (c *testCluster) checkBatchesWithhold(t *testing.T, listed, unrelated, repeated, renamed *verify.Decision) {
	for _, endpoint := range c.endpoints {
		service := connectAs(t, "reader", endpoint)
		for _, isManifestOnly := range []bool{false, true} {
			request := &pb.GetEvidenceBatchRequest{Indexes: []uint64{listed.Index, unrelated.Index, repeated.Index, renamed.Index}, ManifestOnly: isManifestOnly}
			var isServed []bool
			for _, evidence := range require.Value(service.GetEvidenceBatch(c.ctx, request)).GetEvidence() {
				isServed = append(isServed, evidence.GetManifest() != nil)
			}
			if expected := []bool{false, true, false, isManifestOnly}; !slices.Equal(isServed, expected) {
				t.Errorf("the batch {%v} serves %v, expected %v", request, isServed, expected)
			}
		}
		request := &pb.ReadBallotsRequest{FirstHeight: listed.Entry.GetDecision().GetFirstHeight(), MaxCount: 1}
		if ballots := require.Value(service.ReadBallots(c.ctx, request)).GetBlocks()[0].GetBallots(); len(ballots) > 0 {
			t.Errorf("ReadBallots serves %d ballots of the block with the redacted attempt", len(ballots))
		}
	}
}
