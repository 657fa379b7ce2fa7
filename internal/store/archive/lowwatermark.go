package archive

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// samplesPerWindow is the number of samples of the log size per idempotency window.
const samplesPerWindow = 64

// lowWatermark finds the history that the store may delete. It uses the steady clock, so that a jump of ledger time
// releases no idempotency key early.
//
// The catalog has that clock only for the sealing of a segment. After an outage of the object stores, which fills the
// hot window, that alone would stop admission for another idempotency window. So it also samples the log size.
type lowWatermark struct {
	env     *environment.Environment
	readers *read.Factory
	// areReadable reports whether enough validators hold each of the segments.
	areReadable func(segments format.NumberRange) bool
	// toleratesLosses reports whether each of the segments survives the loss of t holders.
	toleratesLosses func(segments format.NumberRange) bool

	// updateEvictionLimit restricts eviction to the history whose objects were just read.
	updateEvictionLimit func()

	// index is the end of the sealed entries that are older than the idempotency window.
	index     uint64
	isReading bool
	// isColdTierReadable is false while the validators' reports leave too few shards of a segment in the hot window.
	isColdTierReadable bool
	// samples is in ascending order. Only the first can be older than the window.
	samples []logSizeSample

	// Segment locatedNumber has the entry before locatedIndex. The reads of unmonitoredReaders do not count in the status.
	locatedIndex, locatedNumber uint64
	isLocating                  bool
	unmonitoredReaders          *read.Factory
}

type logSizeSample struct {
	steadyClockMs int64
	logSize       uint64
}

// areReadableFrom is AreReadable for the segments with the entries from firstIndex on. If it fails for the whole
// subtree of firstIndex, a lookup excludes that subtree's earlier segments from later calls.
func (w *lowWatermark) areReadableFrom(firstIndex uint64) bool {
	catalog := w.env.GetCatalog()
	segments := catalog.GetSegmentsFrom(firstIndex)
	if firstIndex >= w.locatedIndex {
		segments.First = max(segments.First, w.locatedNumber)
	}
	if w.areReadable(segments) {
		return true
	}
	if !w.isLocating && firstIndex != w.locatedIndex && slices.ContainsFunc(catalog, func(root *pb.Segment) bool {
		return root.GetSubtreeFirstNumber() < root.GetNumber() && root.GetSubtreeFirstIndex() < firstIndex && firstIndex <= root.GetEndIndex()
	}) {
		w.isLocating = true
		read.Run(w.unmonitoredReaders, func(r *read.Reader) (*pb.Segment, error) { return r.FindSegmentByIndex(firstIndex - 1) }, func(segment *pb.Segment, err error) {
			if err == nil {
				w.locatedIndex, w.locatedNumber = firstIndex, segment.GetNumber()
			}
			w.env.Scheduler.RunAfter(environment.RetryDelay, func() { w.isLocating = false })
		})
	}
	return false
}

// findIrreplaceableHeight returns the height below which the store must keep what this validator has not archived, or 0.
// The quorum that seals a segment tolerates t losses only if the segment is coded for a committee of the current size.
func (w *lowWatermark) findIrreplaceableHeight(archived storage.Position) uint64 {
	start := w.env.Log
	for start.GetEpoch() > genesis.Epoch && len(start.FindEpoch(start.GetEpoch()-1).Validators) == len(start.Validators) {
		start = start.FindEpoch(start.GetEpoch() - 1)
	}
	unarchived := w.env.GetCatalog().GetSegmentsFrom(max(archived.Index, w.env.Store.GetWindowUsage().FirstIndex))
	if start.GetEpoch() == genesis.Epoch || w.toleratesLosses(unarchived) {
		return 0
	}
	return start.Committee.Origin.GetHeight() + 1
}

// releaseHistory releases the sealed blocks, and the sealed entries whose idempotency keys are no longer needed.
func (w *lowWatermark) releaseHistory(state State, archived storage.Position, keepsAll bool) {
	sealed, windowMs := w.env.GetCatalog().GetEnd(), w.env.Log.GetIdempotencyWindowMs()
	windowStartMs := state.SteadyClockMs - windowMs
	if count := len(w.samples); count == 0 || state.SteadyClockMs-w.samples[count-1].steadyClockMs > windowMs/samplesPerWindow {
		w.samples = append(w.samples, logSizeSample{state.SteadyClockMs, state.Finalized.Index})
	}
	for len(w.samples) > 1 && w.samples[1].steadyClockMs < windowStartMs {
		w.samples = slices.Delete(w.samples, 0, 1)
	}
	if oldest := w.samples[0]; oldest.steadyClockMs < windowStartMs {
		w.index = max(w.index, min(oldest.logSize, sealed.Index))
	}
	usage, irreplaceableHeight := w.env.Store.GetWindowUsage(), w.findIrreplaceableHeight(archived)
	w.env.Store.SetIrreplaceableHeight(irreplaceableHeight)
	w.env.Store.SetLowWatermark(storage.Position{Index: w.index, Height: sealed.Height}, archived)
	// A suspension of eviction must not end the pause of an overflowed window, because catching up would add the whole pause to it.
	w.env.Store.SetAwaitsBucket(usage.KeepsIrreplaceable && usage.UsedBytes > usage.LimitBytes && w.env.Store.KeepsSealedBelow(irreplaceableHeight))
	w.isColdTierReadable = w.areReadableFrom(w.env.Store.GetWindowUsage().FirstIndex)
	w.updateEvictionLimit()
	w.env.Store.SuspendEviction(keepsAll || !w.isColdTierReadable)
	if w.isReading || w.index >= sealed.Index {
		return
	}
	w.isReading = true
	isInWindow := func(segment *pb.Segment) bool { return segment.GetSealedAtSteadyClockMs() >= windowStartMs }
	read.Run(w.readers, func(r *read.Reader) (uint64, error) { return r.FindFirstIndex(isInWindow) }, func(index uint64, err error) {
		if err == nil {
			w.index = max(w.index, index)
		}
		w.env.Scheduler.RunAfter(environment.RetryDelay, func() { w.isReading = false })
	})
}
