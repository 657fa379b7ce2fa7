package repair

import (
	"encoding/binary"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// A cycle has a slot for each group of 7 years at peak load. Beyond that, groups share slots.
	coldSlotBits  = 20
	coldSlotCount = 1 << coldSlotBits
	// A group has the segments whose records are in one header. Reading the catalog for single objects in random order
	// would cost as much as the objects.
	coldGroupSize      = format.CatalogFanout
	maxActiveColdReads = 4
	// After a delay, the scrub catches up with at most maxColdLagSlots, which are 34 hours of a year.
	maxColdLagSlots = coldSlotCount / 256
	// coldEndInterval is the time between two searches for the end of the cold segments.
	coldEndInterval = time.Hour
)

// coldScrub reads the objects whose reads have a fee. It divides Options.ColdScrubInterval into slots, and a
// pseudorandom permutation gives each group of segments one of them.
//
// Invariants:
//
//  1. Each cold object is read once per cycle, also if it has become cold during that cycle. So the rate follows the
//     size of the store, and the only state is the slot.
//  2. The permutation depends only on the log and the validator's name. A restart keeps it, and validators differ, so
//     together they examine a segment many times in a cycle.
type coldScrub struct {
	// The stored segments below end are cold.
	end        uint64
	isEndKnown bool
	keys       [3]uint32
	// nextSlot is due at slotDueAt. pending holds the unread segments of the slot before it.
	nextSlot     uint32
	slotDueAt    time.Duration
	pending      format.NumberSet
	failureCount int
}

func newColdScrub(env *environment.Environment, slot uint32) coldScrub {
	s := coldScrub{nextSlot: slot % coldSlotCount}
	if env.ColdAge > 0 {
		seed := signing.Hash("cold-scrub", env.Log.ID[:], []byte(env.FormatOwnSuffix()))
		for round := range s.keys {
			s.keys[round] = binary.BigEndian.Uint32(seed[4*round:])
		}
	}
	return s
}

// getFirstGroup is a bijection, because each step is one on numbers of coldSlotBits.
func (s *coldScrub) getFirstGroup(slot uint32) uint64 {
	const oddMultiplier = 0x9e3779b1
	for _, key := range s.keys {
		slot = (slot + key) * oddMultiplier % coldSlotCount
		slot ^= slot >> (coldSlotBits / 2)
	}
	return uint64(slot)
}

func (s *coldScrub) getResumeSlot() uint32 {
	if s.pending.IsEmpty() {
		return s.nextSlot
	}
	return (s.nextSlot + coldSlotCount - 1) % coldSlotCount
}

func (r *reconciler) getWarmSegments() format.NumberRange {
	stored := r.getStoredSegments()
	return format.NumberRange{First: max(stored.First, r.ColdScrub.end), End: stored.End}
}

// findColdEnd takes the ages from the catalog's sealing times. After a correction of ledger time they are
// not monotonic,
// which can only give a segment the other of the two schedules.
func (r *reconciler) findColdEnd(done func(time.Duration)) bool {
	s := &r.ColdScrub
	if r.env.ColdAge == 0 || len(r.env.GetCatalog()) == 0 {
		return false
	}
	read.Run(r.inspector.readers, func(reader *read.Reader) (uint64, error) {
		firstWarmMs := reader.Catalog.GetLast().GetSealedAtMs() - r.env.ColdAge.Milliseconds()
		return reader.FindFirstNumber(func(segment *pb.Segment) bool { return segment.GetSealedAtMs() >= firstWarmMs })
	}, func(end uint64, err error) {
		if !s.isEndKnown { // After a failure, all objects are warm until the next attempt.
			s.isEndKnown, s.slotDueAt = true, r.env.Scheduler.GetElapsed()
		}
		if err != nil {
			done(environment.MaxProbeInterval)
			return
		}
		s.end = end
		done(coldEndInterval)
	})
	return true
}

// listDueColdSegments omits the segments that another task reads whole.
func (r *reconciler) listDueColdSegments() format.NumberSet {
	s, now := &r.ColdScrub, r.env.Scheduler.GetElapsed()
	if s.end == 0 {
		return nil
	}
	stored := r.getStoredSegments()
	cold, slotTime := stored.Intersect(format.NumberRange{End: s.end}), r.env.ColdScrubInterval/coldSlotCount
	selectReadable := func(numbers format.NumberSet) format.NumberSet {
		return numbers.Intersect(format.NumberSet{cold}).Subtract(r.damaged).Subtract(r.getUnverified())
	}
	if !s.pending.IsEmpty() {
		s.pending = selectReadable(s.pending)
	}
	for s.slotDueAt = max(s.slotDueAt, now-maxColdLagSlots*slotTime); s.pending.IsEmpty() && s.slotDueAt <= now; {
		first := s.getFirstGroup(s.nextSlot) * coldGroupSize
		for ; first < cold.End; first += coldSlotCount * coldGroupSize {
			s.pending = selectReadable(s.pending.AddRanges(format.NumberRange{First: first, End: first +
				coldGroupSize}))
		}
		s.nextSlot, s.slotDueAt, s.failureCount = (s.nextSlot+1)%coldSlotCount, s.slotDueAt+max(slotTime, 1), 0
	}
	return s.pending
}

// scrubColdSegment repeats the segments of a slot whose records are unavailable, up to maxScrubAttempts times together.
func (r *reconciler) scrubColdSegment(number uint64, done func(time.Duration)) {
	s := &r.ColdScrub
	r.checkDigest(number, func(segment *pb.Segment, err error) {
		pause := getRetryPause(err)
		if layout, err := r.env.GetLayout(segment); err == nil {
			pause += environment.GetTransferTime(layout.GetRowsSize(segment), confirmationRate/maxActiveColdReads)
		} else {
			s.failureCount++
		}
		if segment != nil || s.failureCount >= maxScrubAttempts {
			s.pending = s.pending.RemoveNumber(number)
		}
		done(pause)
	})
}
