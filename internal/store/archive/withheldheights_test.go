package archive

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOneLiarNeitherAddsNorRemovesAConfirmedRange(t *testing.T) {
	t.Parallel()
	honest := []numberRange{{20, 30}, {5, 8}}
	for _, lie := range [][]numberRange{nil, {allNumbers, allNumbers}, {{40, 50}, {45, 60}, {30, 20}}} {
		if actual, expected := listConfirmedRanges([][]numberRange{lie, honest, honest}, 1), []numberRange{{5, 8}, {20, 30}}; !slices.Equal(actual, expected) {
			t.Errorf("with the lie %v the ranges are %v, expected %v", lie, actual, expected)
		}
	}
}

func TestSuccessorThatUnderstatesTheRedactionsGetsNoRedactedRationale(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	_, entries := v.cluster.getModel()
	v.redactEntries(entries[0])
	v.advanceFor(10 * time.Second)
	departed, response, part := v.services[0], &pb.SegmentReadResponse{}, &pb.RationaleList{}
	departed.env.Store = v.cluster.nodes[0].openEmptyStore() // It has missed the redaction.
	departed.server.rationales.serveSuccessor(&pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_OWN}, response, func() {})
	v.runFor(time.Second)
	require.NoError(t, unpackMessage(response.GetData(), part))
	if texts := part.GetTexts(); len(texts) == 0 || slices.ContainsFunc(texts, func(text []byte) bool { return slices.Equal(text, makeRationale(0)) }) {
		t.Errorf("the part has the texts %q, expected all but that of entry 0", texts)
	}
}

func TestWithheldHeightsNeedAQuorumThatIsCaughtUp(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.services[1].SuspendEviction()
	var err error
	v.services[0].server.rationales.withheld.fetchRanges(0, func(_ []numberRange, fetchErr error) { err = fetchErr })
	if v.runFor(time.Minute); !errors.Is(err, ErrUnavailable) {
		t.Errorf("fetchRanges returned error %v, expected ErrUnavailable", err)
	}
}

func TestPartOfAnEarlierReleaseIsHandedOverWithoutItsRedactedText(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	_, entries := v.cluster.getModel()
	v.redactEntries(entries[0])
	v.advanceFor(10 * time.Second)
	departed, response, part := v.services[0], &pb.SegmentReadResponse{}, &pb.RationaleList{}
	require.Value(departed.env.putRationalePart(0, 0, "", packRationales([][]byte{makeRationale(0), []byte("other")})))
	departed.env.Store = v.cluster.nodes[0].openEmptyStore()
	departed.server.rationales.serveSuccessor(&pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_UNOWNED}, response, func() {})
	v.runFor(time.Second)
	require.NoError(t, unpackMessage(response.GetData(), part))
	if texts := part.GetTexts(); len(texts) != 1 || string(texts[0]) != "other" {
		t.Errorf("the part has the texts %q, expected all but that of entry 0", texts)
	}
}

// jobDroppingScheduler models a job that outlasts the test.
type jobDroppingScheduler struct{ runloop.Scheduler }

func (jobDroppingScheduler) RunJob(runloop.Pool, func(), func()) {}

func TestRequestForRedactedDigestsDelaysNoShards(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service := v.services[1]
	service.env.Scheduler = jobDroppingScheduler{v}
	service.server.serveRead(2, &pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_WITHHELD_DIGESTS}, func(*pb.SegmentReadResponse) {})
	service.env.Scheduler = v
	var page *pb.RationalePage
	service.server.serveRead(0, &pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_HELD}, func(response *pb.SegmentReadResponse) { page = response.GetRationalePage() })
	if v.runFor(time.Second); len(page.GetShards()) == 0 {
		t.Error("the request for shards has no answer")
	}
}
