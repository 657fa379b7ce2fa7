package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func (h *harness) queueAcknowledgements(validators validatorset.Set, segment *pb.Segment) {
	for validator := range validators.All() {
		body := &pb.Ballot{Validator: uint32(validator), Segment: signing.Marshal(segment)}
		h.extraBallots = append(h.extraBallots, ballot.Sign(h.Log.Committee.Scope, h.Validators[validator], body, nil))
	}
}

// acknowledgeSegment executes a block with the validators' acknowledgements, and returns the number of sealed segments.
func (h *harness) acknowledgeSegment(validators validatorset.Set, segment *pb.Segment, stepMs int64) uint64 {
	h.queueAcknowledgements(validators, segment)
	h.executeBlock(stepMs)
	return h.ledger.archive.getSealedCount()
}

func newSegment(number uint64, shardCount uint32) *pb.Segment {
	return &pb.Segment{Number: number, SubtreeFirstNumber: number, ShardCount: shardCount}
}

func TestSealingNeedsAQuorumOfEqualAcknowledgements(t *testing.T) {
	h, other := newHarness(t), newSegment(0, validatorCount)
	other.EndIndex = 1
	for step, test := range []struct {
		validators    validatorset.Set
		segment       *pb.Segment
		expectedCount uint64
	}{
		{everyone, newSegment(1, validatorCount), 0},
		{newSpan(0, 42), newSegment(0, validatorCount), 0},
		{newSpan(0, 42), newSegment(0, validatorCount), 0},
		{newSpan(42, 64), other, 0},
		{newSpan(63, 64), newSegment(0, validatorCount), 1},
		{everyone, other, 1},
	} {
		if count := h.acknowledgeSegment(test.validators, test.segment, 20); count != test.expectedCount {
			t.Fatalf("%d segments are sealed after step %d, expected %d", count, step, test.expectedCount)
		}
	}
}

// Of a committee of 100, any 34 shards are needed. Version 2 waits for 55, which survive 21 losses.
func TestSealingOfASegmentOfALargerCommittee(t *testing.T) {
	for version, neededCount := range map[uint32]int{version2: 55, version3: 43, version6: 43} {
		h := newHarness(t)
		h.blockVersion = version
		before := h.acknowledgeSegment(newSpan(0, neededCount-1), newSegment(0, 100), 20)
		if after := h.acknowledgeSegment(newSpan(neededCount-1, neededCount), newSegment(0, 100), 20); before != 0 || after != 1 {
			t.Errorf("version %d has sealed %d segments before acknowledgement %d and %d after it, expected 0 and 1", version, before, neededCount, after)
		}
	}
}

const dayMs = 24 * 3600 * 1000

func TestDefaultRetentionIsThreeYears(t *testing.T) {
	l := newHarness(t).ledger
	for ageDays, expectedFirst := range map[int64]uint64{3*365 + 30: 0, 3*365 + 40: 1} {
		l.timeMs, l.steadyMs = ageDays*dayMs, ageDays*dayMs
		l.archive.catalog = []*pb.Segment{{}, {Number: 1, SealedAtMs: l.timeMs, SealedAtSteadyClockMs: l.steadyMs}}
		if l.pruneCatalog(); l.GetCatalog()[0].GetNumber() != expectedFirst {
			t.Errorf("the first retained segment is %d after %d days, expected %d", l.GetCatalog()[0].GetNumber(), ageDays, expectedFirst)
		}
	}
}

func TestStepOfAllClocksDeletesNothing(t *testing.T) {
	h := newHarness(t)
	for number, stepMs := range []int64{0, 20 * 365 * dayMs, 20} {
		h.acknowledgeSegment(everyone, newSegment(uint64(number), validatorCount), stepMs)
	}
	if count := len(h.ledger.GetCatalog()); count != 3 {
		t.Fatalf("%d segments are retained, expected 3", count)
	}
}

// The entries of both segments are dated 100 days after their seal, which followed a correction of ledger time.
// The held entry may have been admitted in segment 1, before a stop of 60 days that the steady clock did not count.
func TestLegalHoldKeepsTheBlocksFromBeforeAStop(t *testing.T) {
	for _, test := range []struct {
		version               uint32
		stopMs, expectedFirst int64
	}{{signing.ProtocolVersion, 60 * dayMs, 1}, {signing.ProtocolVersion, 0, 2}} {
		h := newHarness(t)
		h.blockVersion = test.version
		h.executeBlock(20)
		l := h.ledger
		l.GetGovernance().Log.Configuration.LegalHolds = []*pb.LegalHold{{Name: "case-1", FirstIndex: 45}}
		l.timeMs, l.steadyMs, l.archive.catalog = 2000*dayMs, 2000*dayMs-test.stopMs, nil
		for number, day := range []int64{1, 100, 161, 162, 163, 2000} {
			segment := &pb.Segment{Number: uint64(number), EndIndex: 10 * uint64(number+1), EndTimeMs: day * dayMs, SealedAtMs: day*dayMs + 1, SealedAtSteadyClockMs: day * dayMs}
			if number > 1 {
				segment.SealedAtSteadyClockMs -= test.stopMs
			}
			l.archive.catalog = append(l.archive.catalog, segment)
		}
		if l.pruneCatalog(); l.GetCatalog()[0].GetNumber() != uint64(test.expectedFirst) {
			t.Errorf("the first retained segment is %d, expected %+v", l.GetCatalog()[0].GetNumber(), test)
		}
	}
}

func TestLegalHoldKeepsEntriesWithFutureDates(t *testing.T) {
	for version, expectedFirst := range map[uint32]uint64{signing.ProtocolVersion: 0} {
		h := newHarness(t)
		h.blockVersion = version
		h.executeBlock(20)
		l := h.ledger
		l.GetGovernance().Log.Configuration.LegalHolds = []*pb.LegalHold{{Name: "case-1", FirstIndex: 15}}
		l.timeMs, l.steadyMs = 2000*dayMs, 2000*dayMs
		l.archive.catalog = []*pb.Segment{
			{EndIndex: 10, EndTimeMs: 101 * dayMs, SealedAtMs: dayMs},
			{Number: 1, EndIndex: 20, EndTimeMs: 101 * dayMs, SealedAtMs: dayMs},
			{Number: 2, EndIndex: 30, EndTimeMs: l.timeMs, SealedAtMs: l.timeMs, SealedAtSteadyClockMs: l.steadyMs},
		}
		if l.pruneCatalog(); l.GetCatalog()[0].GetNumber() != expectedFirst {
			t.Errorf("the first retained segment of version %d is %d, expected %d", version, l.GetCatalog()[0].GetNumber(), expectedFirst)
		}
	}
}
