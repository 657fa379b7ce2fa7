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
	// steps holds the changes of ledger time since the start, which is genesis if firstNumber is 0 and otherwise the first seal.
	steps       []clockStep
	startTimeMs int64
	// The remaining fields bound countedTimestampMs at the start.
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
	batch := DecodeBatch(block.GetPayload())
	batch.VerifySignatures(r.log.FindEpoch(block.GetHeader().GetEpoch()))
	r.addBatch(block.GetHeader(), batch)
}

// AddBallots is AddBlock for a block after rules.LastVersion, of which it takes the validly signed ballots.
func (r *SealReplay) AddBallots(header *pb.BlockHeader, ballots []*pb.Ballot) {
	batch := &Batch{}
	for _, valid := range ballots {
		batch.Ballots = append(batch.Ballots, BatchBallot{Ballot: valid, IsValid: true})
	}
	r.addBatch(header, batch)
}

func (r *SealReplay) addBatch(header *pb.BlockHeader, batch *Batch) {
	if epoch := header.GetEpoch(); r.ledger == nil || r.ledger.log.GetEpoch() != epoch {
		r.enterEpoch(epoch)
	}
	l := r.ledger
	previousTimeMs := l.timeMs
	l.header, l.result = header, &Result{}
	l.advanceTime(batch)
	step := clockStep{timeMs: l.timeMs, distanceMs: l.timeMs - previousTimeMs, maxGapMs: maxClockStepMs}
	if _, step.trailingMs = l.selectTimestamps(); l.legacy == nil || l.header.GetVersion() >= version2 {
		step.maxGapMs = max(maxClockStepMs, 2*l.log.Parameters.GetLeaderTimeoutMs())
	}
	if (len(r.seals) > 0 || r.firstNumber == 0) && step.distanceMs != 0 {
		r.steps = append(r.steps, step)
	}
	if l.applyAcknowledgements(batch); l.archive.getSealedCount() == r.GetSealedCount() {
		return
	}
	if len(r.seals) == 0 && r.firstNumber > 0 { // takeSteadyStep treats all values below minCountedMs alike.
		r.startTimeMs = l.timeMs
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
// which has its sealing times. timeOriginMs is the result of Ledger.GetTimeOriginMs.
//
// The limit of a correction depends on the steady clock before it. That is known if the replay began at genesis,
// or if first, which may be nil, is the sealed record of segment firstNumber. Otherwise only the likely limits are tried.
func (r *SealReplay) ListCandidates(first *pb.Segment, children []*pb.Segment, parent *pb.Segment, timeOriginMs int64) iter.Seq[[]*pb.Segment] {
	var limits []correctionLimit
	if first != nil || r.firstNumber == 0 {
		limits = append(limits, newExactLimit(timeOriginMs, first.GetSealedAtSteadyClockMs()))
	}
	for _, limitMs := range r.listCorrectionLimits(children, parent, timeOriginMs) {
		limits = append(limits, newConstantLimit(limitMs))
	}
	return func(yield func([]*pb.Segment) bool) {
		for _, getLimitMs := range limits {
			var previous []sealingTime
			for countedMs := r.maxCountedMs; countedMs >= r.minCountedMs; countedMs-- {
				times := r.computeSealingTimes(countedMs, getLimitMs)
				if slices.Equal(times, previous) {
					continue
				}
				previous = times
				if !yield(r.buildCandidate(children, parent, times)) {
					return
				}
			}
		}
	}
}

// EnumerateCandidates is the exhaustive form of ListCandidates for an unknown first record. It numbers all pairs of the steady
// clock and countedTimestampMs at the start, which determine the sealing times. getCandidate returns nil for a pair that
// contradicts parent. count is 0 if the blocks have no correction, because ListCandidates is then exhaustive too.
func (r *SealReplay) EnumerateCandidates(children []*pb.Segment, parent *pb.Segment, timeOriginMs int64) (count int64, getCandidate func(position int64) []*pb.Segment) {
	if !slices.ContainsFunc(r.steps, func(step clockStep) bool { return step.distanceMs < 0 }) {
		return 0, nil
	}
	progressCount := int64(1)
	for _, step := range r.steps {
		progressCount += min(max(step.distanceMs, 0), step.maxGapMs)
	}
	return progressCount * (r.maxCountedMs - r.minCountedMs + 1), func(position int64) []*pb.Segment {
		countedMs, progressMs := r.maxCountedMs+1-position/progressCount, position%progressCount
		if countedMs > r.maxCountedMs { // The least value comes first. It fits unless the clock skew reaches a new maximum.
			countedMs = r.minCountedMs
		}
		times := r.computeSealingTimes(countedMs, newExactLimit(timeOriginMs, parent.GetSealedAtSteadyClockMs()-progressMs))
		if times[parent.GetNumber()-r.firstNumber].steadyMs != progressMs {
			return nil
		}
		return r.buildCandidate(children, parent, times)
	}
}

func (r *SealReplay) buildCandidate(children []*pb.Segment, parent *pb.Segment, times []sealingTime) []*pb.Segment {
	offsetMs := parent.GetSealedAtSteadyClockMs() - times[parent.GetNumber()-r.firstNumber].steadyMs
	candidate := make([]*pb.Segment, len(children))
	for index, child := range children {
		sealedAt := times[child.GetNumber()-r.firstNumber]
		candidate[index] = proto.CloneOf(child)
		candidate[index].SealedAtMs, candidate[index].SealedAtSteadyClockMs = sealedAt.timeMs, sealedAt.steadyMs+offsetMs
	}
	return candidate
}

// listCorrectionLimits returns the candidates for the ledger time at which a correction stopped. The first stands for no limit.
// Ledger time stays at the limit until the clocks pass it, so a record of that period has its value. If no child was sealed
// in that period, any value between the wrong and the corrected clocks gives the same sealing times.
func (r *SealReplay) listCorrectionLimits(children []*pb.Segment, parent *pb.Segment, timeOriginMs int64) []int64 {
	limits, recorded := []int64{math.MinInt64}, []int64{parent.GetSealedAtMs(), parent.GetEndTimeMs()}
	for _, child := range children {
		recorded = append(recorded, child.GetEndTimeMs())
	}
	for stepIndex, step := range r.steps {
		if step.distanceMs > 0 {
			continue
		}
		maxLimitMs := step.timeMs - step.distanceMs - minJumpMs - 1
		for _, limitMs := range slices.Concat(recorded, []int64{maxLimitMs}, r.deriveLimits(stepIndex, maxLimitMs, parent, timeOriginMs)) {
			if step.timeMs < limitMs && limitMs <= maxLimitMs && !slices.Contains(limits, limitMs) {
				limits = append(limits, limitMs)
			}
		}
	}
	return limits
}

// deriveLimits returns the possible results of getMinCorrectionTargetMs at the correction steps[stepIndex].
// It assumes that the later progress of the steady clock is the same as with a limit of maxLimitMs.
func (r *SealReplay) deriveLimits(stepIndex int, maxLimitMs int64, parent *pb.Segment, timeOriginMs int64) []int64 {
	laterStepCount := max(r.seals[parent.GetNumber()-r.firstNumber].stepCount-stepIndex, 0)
	later := SealReplay{steps: r.steps[stepIndex:], seals: []replayedSeal{{stepCount: laterStepCount}}}
	excessMs := parent.GetSealedAtSteadyClockMs() - later.computeSealingTimes(maxLimitMs, newConstantLimit(maxLimitMs))[0].steadyMs - maxSteadyErrorMs
	return []int64{timeOriginMs + max(excessMs, 0), r.log.Genesis.GetCreatedAtMs() + excessMs}
}

// correctionLimit returns the ledger time below which no correction goes, for a steady clock that is relative to the start.
type correctionLimit func(steadyMs int64) int64

func newConstantLimit(limitMs int64) correctionLimit { return func(int64) int64 { return limitMs } }

// newExactLimit returns getMinTimeMs of version 2. Later releases store the children.
func newExactLimit(timeOriginMs, startSteadyMs int64) correctionLimit {
	return func(steadyMs int64) int64 { return timeOriginMs + max(startSteadyMs+steadyMs-maxSteadyErrorMs, 0) }
}

// sealingTime has a steady clock that is relative to the start.
type sealingTime struct{ timeMs, steadyMs int64 }

// computeSealingTimes assumes that countedTimestampMs was countedMs at the start.
func (r *SealReplay) computeSealingTimes(countedMs int64, getLimitMs correctionLimit) []sealingTime {
	c, timeMs, stepCount, times := clocks{countedTimestampMs: countedMs}, r.startTimeMs, 0, make([]sealingTime, len(r.seals))
	for index, seal := range r.seals {
		for _, step := range r.steps[stepCount:seal.stepCount] {
			if step.distanceMs < 0 {
				timeMs = max(step.timeMs, getLimitMs(c.steadyMs))
				c.countedTimestampMs = min(c.countedTimestampMs, timeMs-maxClockStepMs)
			} else if step.timeMs > timeMs {
				c.steadyMs += c.takeSteadyStep(step.timeMs-timeMs, step.trailingMs, step.maxGapMs)
				timeMs = step.timeMs
			}
		}
		stepCount, times[index] = seal.stepCount, sealingTime{timeMs, c.steadyMs}
	}
	return times
}
