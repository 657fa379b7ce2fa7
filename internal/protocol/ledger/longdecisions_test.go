package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Entry 45 is decided on day 162. Segment 1 was sealed on day 100, and segment 3 on day 161.
func TestRetentionKeepsTheBlocksOfALongPendingDecision(t *testing.T) {
	for _, test := range []struct {
		version                    uint32
		firstHeight                uint64
		day                        int64
		heldIndex, expectedSegment uint64
	}{
		{signing.ProtocolVersion, 15, 2000, 45, 1},
		{signing.ProtocolVersion, 15, 1250, 1000, 1},
		{signing.ProtocolVersion, 35, 2000, 45, 2},
		{signing.ProtocolVersion, 15, 2000, 46, 2},
	} {
		h := newHarness(t)
		h.blockVersion = test.version
		h.executeBlock(20)
		l := h.ledger
		l.GetGovernance().Log.Configuration.LegalHolds = []*pb.LegalHold{{Name: "case-1", FirstIndex: test.heldIndex}}
		sealSegments := func(days ...int64) {
			for _, day := range days {
				number := uint64(len(l.archive.catalog))
				l.timeMs, l.steadyMs = day*dayMs+1, day*dayMs
				l.archive.catalog = append(l.archive.catalog, &pb.Segment{
					Number: number, EndIndex: 10 * (number + 1), EndHeight: 10 * (number + 1), EndTimeMs: day * dayMs, SealedAtMs: l.timeMs, SealedAtSteadyClockMs: l.steadyMs,
				})
			}
		}
		sealSegments(1, 100, 160, 161)
		l.timeMs, l.steadyMs = 162*dayMs, 162*dayMs
		l.result = &Result{Entries: []Entry{{Entry: &pb.Entry{Index: 45, Decision: &pb.Decision{FirstHeight: test.firstHeight}}}}}
		l.applyAcknowledgements(&Batch{})
		require.NoError(t, l.restoreArchiveState(l.buildArchiveState()))
		sealSegments(163, test.day)
		if l.pruneCatalog(); l.GetCatalog()[0].GetNumber() != test.expectedSegment {
			t.Errorf("the first retained segment is %d, expected %+v", l.GetCatalog()[0].GetNumber(), test)
		}
	}
}
