package ledger

import (
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// SealReplay computes the sealing times of segments from blocks alone, without a snapshot.
//
// The blocks of one segment determine ledger time, but not clocks.countedTimestampMs, on which the steady clock depends.
// SealReplay therefore yields one candidate for each possible value, and the caller verifies them against a sealed root.
type SealReplay struct {
	log *genesis.Log
	// ledger executes only the timestamps and the acknowledgements.
	ledger      *Ledger
	firstNumber uint64
	// seals[i] belongs to segment firstNumber+i.
	seals []replayedSeal
	// steps holds the changes of ledger time since the first seal.
	steps []clockStep
	// The remaining fields bound countedTimestampMs at the first seal.
	minCountedMs, maxCountedMs int64
}

type replayedSeal struct {
	timeMs    int64
	stepCount int
}

// clockStep is a change of ledger time to timeMs. A correction has a negative distanceMs.
type clockStep struct{ timeMs, distanceMs, trailingMs, maxGapMs int64 }

// NewSealReplay returns a replay that expects the blocks from the first height of segment firstNumber on.
func NewSealReplay(log *genesis.Log, firstNumber uint64) *SealReplay {
	return &SealReplay{log: log, firstNumber: firstNumber}
}

// GetSealedCount returns the number of the next segment to be sealed.
func (r *SealReplay) GetSealedCount() uint64 { return r.firstNumber + uint64(len(r.seals)) }

// AddBlock executes the next finalized block.
func (r *SealReplay) AddBlock(block *pb.Block) {
	if epoch := block.GetHeader().GetEpoch(); r.ledger == nil || r.ledger.log.GetEpoch() != epoch {
		r.enterEpoch(epoch)
	}
	l, batch := r.ledger, DecodeBatch(block.GetPayload())
	batch.VerifySignatures(l.log)
	previousTimeMs := l.timeMs
	l.header, l.result = block.GetHeader(), &Result{}
	l.advanceTime(batch)
	step := clockStep{timeMs: l.timeMs, distanceMs: l.timeMs - previousTimeMs, maxGapMs: maxClockStepMs}
	if _, step.trailingMs = l.selectTimestamps(); l.legacy == nil || l.header.GetVersion() >= version2 {
		step.maxGapMs = max(maxClockStepMs, 2*l.log.Parameters.GetLeaderTimeoutMs())
	}
	if len(r.seals) > 0 && step.distanceMs != 0 {
		r.steps = append(r.steps, step)
	}
	if l.applyAcknowledgements(batch); l.archive.getSealedCount() == r.GetSealedCount() {
		return
	}
	if len(r.seals) == 0 { // takeSteadyStep treats all values below minCountedMs alike.
		r.minCountedMs, r.maxCountedMs = step.trailingMs-step.maxGapMs-1, min(l.timeMs, step.trailingMs+step.maxGapMs)
	}
	r.seals = append(r.seals, replayedSeal{l.timeMs, len(r.steps)})
}

// enterEpoch discards the validators' timestamps and acknowledgements, as adaptToEpoch does.
func (r *SealReplay) enterEpoch(epoch uint64) {
	next := New(r.log.FindEpoch(epoch))
	next.history.startErrorMs = math.MaxInt64 / 2 // The jumps before the first block are unknown, so no correction is limited.
	if r.ledger != nil {
		next.timeMs = r.ledger.timeMs
	}
	if sealedCount := r.GetSealedCount(); sealedCount > 0 {
		next.archive.catalog = []*pb.Segment{{Number: sealedCount - 1}}
	}
	r.ledger = next
}

// ListCandidates yields copies of children with their possible sealing times. The replay must have sealed parent,
// which has its sealing times.
func (r *SealReplay) ListCandidates(children []*pb.Segment, parent *pb.Segment) iter.Seq[[]*pb.Segment] {
	return func(yield func([]*pb.Segment) bool) {
		var previousMs []int64
		for countedMs := r.maxCountedMs; countedMs >= r.minCountedMs; countedMs-- {
			steadyMs := r.computeSteadyTimes(countedMs)
			if slices.Equal(steadyMs, previousMs) {
				continue
			}
			previousMs = steadyMs
			offsetMs := parent.GetSealedAtSteadyClockMs() - steadyMs[parent.GetNumber()-r.firstNumber]
			candidate := make([]*pb.Segment, len(children))
			for index, child := range children {
				sealIndex := child.GetNumber() - r.firstNumber
				candidate[index] = proto.CloneOf(child)
				candidate[index].SealedAtMs, candidate[index].SealedAtSteadyClockMs = r.seals[sealIndex].timeMs, steadyMs[sealIndex]+offsetMs
			}
			if !yield(candidate) {
				return
			}
		}
	}
}

// computeSteadyTimes returns the steady clock at each seal, relative to the first, at which countedTimestampMs was countedMs.
func (r *SealReplay) computeSteadyTimes(countedMs int64) []int64 {
	c, stepCount, steadyMs := clocks{countedTimestampMs: countedMs}, 0, make([]int64, len(r.seals))
	for index, seal := range r.seals {
		for _, step := range r.steps[stepCount:seal.stepCount] {
			if step.distanceMs < 0 {
				c.countedTimestampMs = min(c.countedTimestampMs, step.timeMs-maxClockStepMs)
			} else {
				c.steadyMs += c.takeSteadyStep(step.distanceMs, step.trailingMs, step.maxGapMs)
			}
		}
		stepCount, steadyMs[index] = seal.stepCount, c.steadyMs
	}
	return steadyMs
}
