package ledger

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// findReplayedSealingTimes returns the index of the correct candidate, or -1. It calls beforeSegment before each segment's blocks.
// The clock skew peaks before the first replayed block, and still determines the steady clock afterwards.
func findReplayedSealingTimes(t *testing.T, beforeSegment func(h *harness, number int)) int {
	return findSealingTimesFrom(t, 2, false, beforeSegment)
}

// findSealingTimesFrom replays from segment firstNumber on, whose sealed record ListCandidates gets if isFirstKnown.
func findSealingTimesFrom(t *testing.T, firstNumber int, isFirstKnown bool, beforeSegment func(h *harness, number int)) int {
	h, replay := replaySegments(t, firstNumber, beforeSegment)
	catalog := h.ledger.GetCatalog()
	expected, parent := catalog[firstNumber:len(catalog)-1], catalog[len(catalog)-1]
	var first *pb.Segment
	if isFirstKnown {
		first, expected = expected[0], expected[1:]
	}
	var children []*pb.Segment
	for _, child := range expected {
		children = append(children, newSegment(child.GetNumber(), validatorCount))
	}
	candidates := slices.Collect(replay.ListCandidates(first, children, parent, h.ledger.GetTimeOriginMs()))
	return slices.IndexFunc(candidates, func(candidate []*pb.Segment) bool {
		return slices.EqualFunc(candidate, expected, func(a, b *pb.Segment) bool { return proto.Equal(a, b) })
	})
}

// replaySegments seals 9 segments, and replays those from firstNumber on.
func replaySegments(t *testing.T, firstNumber int, beforeSegment func(h *harness, number int)) (*harness, *SealReplay) {
	const blocksPerSegment = 4
	h, random := newHarness(t, func(source *pb.Genesis) { source.CreatedAtMs = startTimeMs }), rand.New(rand.NewPCG(1, 2))
	h.online = validatorset.Set{}
	replay := NewSealReplay(h.Log, uint64(firstNumber))
	for number, maxSkewMs := range []int64{1, 3000, 1, 1, 1000, 6000, 1, 8000, 1} {
		beforeSegment(h, number)
		for offset := range blocksPerSegment {
			for validator := range everyone.All() {
				h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, h.nowMs-random.Int64N(maxSkewMs)+maxSkewMs/3))
			}
			if offset == blocksPerSegment-1 {
				h.queueAcknowledgements(everyone, newSegment(uint64(number), validatorCount))
			}
			header, payload := h.buildBlock(300)
			if h.ledger.Execute(header, DecodeBatch(payload)); number >= firstNumber {
				replay.AddBlock(&pb.Block{Header: header, Payload: payload})
			}
		}
	}
	return h, replay
}

func TestSealReplayFindsTheSealingTimesAfterUnknownClockSkew(t *testing.T) {
	if index := findReplayedSealingTimes(t, func(*harness, int) {}); index < 1 {
		t.Errorf("the sealing times are candidate %d, expected an index above 0", index)
	}
}

func TestSealReplayFindsTheSealingTimesAfterALimitedCorrection(t *testing.T) {
	replayWithClockError := func(errorMs int64) int {
		return findReplayedSealingTimes(t, func(h *harness, number int) {
			if number == 3 {
				h.nowMs -= errorMs
			} else if number > 3 && len(h.ledger.ListCorrectionIndexes()) == 0 {
				t.Fatalf("a clock error of %d ms has caused no correction", errorMs)
			}
		})
	}
	if replayWithClockError(time.Minute.Milliseconds()) < 0 {
		t.Fatal("no candidate has the sealing times after a correction within the limit")
	}
	if replayWithClockError(yearMs) < 0 {
		t.Error("no candidate has the sealing times after a correction that stopped at the limit")
	}
}

// checkUnrecordedLimit sets the clocks back by errorMs before segment 3, and forward by repairMs before segment 6.
func checkUnrecordedLimit(t *testing.T, initialSteadyMs, errorMs, repairMs int64) error {
	if findReplayedSealingTimes(t, func(h *harness, number int) {
		if h.nowMs += map[int]int64{3: -errorMs, 6: repairMs}[number]; number == 0 {
			h.ledger.steadyMs += initialSteadyMs
		}
	}) < 0 {
		return errors.New("no candidate has the sealing times")
	}
	return nil
}

func TestSealReplayFindsALimitOfACorrectionThatNoRecordHas(t *testing.T) {
	for _, initialSteadyMs := range []int64{0, 2 * maxSteadyErrorMs, yearMs} {
		if err := checkUnrecordedLimit(t, initialSteadyMs, yearMs, yearMs); err != nil {
			t.Errorf("with initialSteadyMs = %d: %v", initialSteadyMs, err)
		}
	}
}

func TestSealReplayFindsALimitThatTheClocksPassWithoutAJump(t *testing.T) {
	setClocksBack := func(h *harness, number int) {
		if h.nowMs -= map[int]int64{3: maxSteadyErrorMs + 4000}[number]; number == 0 {
			h.ledger.steadyMs += yearMs
		}
	}
	if findSealingTimesFrom(t, 2, false, setClocksBack) >= 0 {
		t.Fatal("a likely limit has the sealing times, expected that the previous segment is needed")
	}
	if findSealingTimesFrom(t, 1, true, setClocksBack) < 0 {
		t.Error("no candidate has the sealing times")
	}
	h, replay := replaySegments(t, 2, setClocksBack) // Retention has deleted segment 1.
	expected, parent := h.ledger.GetCatalog()[2:8], h.ledger.GetCatalog()[8]
	var children []*pb.Segment
	for _, child := range expected {
		children = append(children, &pb.Segment{Number: child.GetNumber()})
	}
	count, getCandidate := replay.EnumerateCandidates(children, parent, h.ledger.GetTimeOriginMs())
	for position := range count {
		if slices.EqualFunc(getCandidate(position), expected, func(a, b *pb.Segment) bool {
			return a.GetSealedAtMs() == b.GetSealedAtMs() && a.GetSealedAtSteadyClockMs() == b.GetSealedAtSteadyClockMs()
		}) {
			t.Logf("the sealing times are candidate %d of %d", position, count)
			return
		}
	}
	t.Errorf("none of %d candidates has the sealing times without the previous segment", count)
}

func TestSealReplayFromGenesisNeedsOneCandidate(t *testing.T) {
	if index := findSealingTimesFrom(t, 0, false, func(*harness, int) {}); index != 0 {
		t.Errorf("the sealing times are candidate %d, expected 0", index)
	}
}
