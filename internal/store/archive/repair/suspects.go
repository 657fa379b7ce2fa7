package repair

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// maxSuspectCount bounds the segments that one validator reports per suspectReportInterval, and its queue at a
	// holder.
	maxSuspectCount = 1024
	// suspectReportInterval is the time for which a validator does not report a segment to the same holder again.
	suspectReportInterval = environment.MaxProbeInterval
)

// suspectReporter tells the holders of a segment that a read of it has failed.
type suspectReporter struct {
	env   *environment.Environment
	queue *suspectQueue
	// informed holds, by segment, the holders that have had a report since resetAt - suspectReportInterval.
	informed map[uint64]validatorset.Set
	resetAt  time.Duration
}

func (s *suspectReporter) reportSuspects(number uint64, holders validatorset.Set) {
	if now := s.env.Scheduler.GetElapsed(); now >= s.resetAt {
		s.informed, s.resetAt = map[uint64]validatorset.Set{}, now+suspectReportInterval
	}
	if len(s.informed) >= maxSuspectCount {
		return
	}
	holders = holders.Intersect(validatorset.NewRange(s.env.Log.Committee.GetSize()))
	for holder := range holders.Subtract(s.informed[number]).All() {
		if holder == s.env.Self {
			s.queue.addSegment(holder, number)
		} else {
			s.env.SendMessage(
				holder,
				&pb.ArchiveMessage{Body: &pb.ArchiveMessage_SuspectSegment{SuspectSegment: number}},
			)
		}
	}
	s.informed[number] = s.informed[number].Union(holders)
}

// suspectQueue holds the reported segments whose object awaits a full read.
//
// A report proves nothing, so the object counts until that read fails. The reporters take turns, and the reads have the
// rate of the scrub. A liar can therefore neither lower the redundancy nor keep another report from being served.
type suspectQueue struct {
	byReporter   []format.NumberSet
	nextReporter int
}

func (q *suspectQueue) addSegment(reporter int, number uint64) {
	if q.byReporter[reporter].CountNumbers() < maxSuspectCount {
		q.byReporter[reporter] = q.byReporter[reporter].AddNumbers(number)
	}
}

// takeSegment discards the segments that are not in candidates, and skips those in postponed.
func (q *suspectQueue) takeSegment(candidates, postponed format.NumberSet) (number uint64, isFound bool) {
	for range q.byReporter {
		pending := &q.byReporter[q.nextReporter]
		q.nextReporter, *pending = (q.nextReporter+1)%len(q.byReporter), pending.Intersect(candidates)
		if ready := pending.Subtract(postponed); !ready.IsEmpty() {
			for reporter, numbers := range q.byReporter {
				q.byReporter[reporter] = numbers.RemoveNumber(ready[0].First)
			}
			return ready[0].First, true
		}
	}
	return 0, false
}

// checkNextSuspect postpones an unchecked segment, because the read of its trailer can count it as held again.
// It also waits for the end of an outage of the store, which would make each reported object count as damaged.
func (r *reconciler) checkNextSuspect(done func(time.Duration)) bool {
	if !slices.ContainsFunc(r.suspects.byReporter, func(numbers format.NumberSet) bool { return !numbers.IsEmpty() }) {
		return false
	}
	// The other stored segments count as missing already, and another task reads their objects in full.
	candidates := r.getHeld().AddRanges(r.unchecked...)
	postponed := r.active.AddRanges(r.unchecked...).AddRanges(r.Probe.unreadable)
	number, isFound := r.suspects.takeSegment(candidates, postponed)
	if isFound {
		r.runExclusively(number, r.checkSuspect, done)
	}
	return isFound
}

func (r *reconciler) checkSuspect(number uint64, done func(time.Duration)) {
	r.checkDigest(number, func(segment *pb.Segment, _ error) {
		pause := environment.CheckPause
		if layout, err := r.env.GetLayout(segment); err == nil {
			pause += environment.GetTransferTime(layout.GetRowsSize(segment), MinScrubRate)
		}
		done(pause)
	})
}
