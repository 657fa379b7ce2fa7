package archive

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// samplesPerWindow is the number of samples of the log size per idempotency window.
const samplesPerWindow = 64

// floor finds the history that the store may delete. It uses the steady clock, so that a jump of ledger time
// releases no idempotency key early.
//
// The catalog has that clock only for the sealing of a segment. After an outage of the object stores, which fills the
// hot window, that alone would stop admission for another idempotency window. So the floor also samples the log size.
type floor struct {
	*Service
	// index is the end of the sealed entries that are older than the idempotency window.
	index     uint64
	isReading bool
	// isColdTierReadable is false while the validators' reports leave too few shards of a segment in the hot window.
	isColdTierReadable bool
	// samples is in ascending order. Only the first can be older than the window.
	samples []logSizeSample
}

type logSizeSample struct {
	steadyClockMs int64
	logSize       uint64
}

// advance releases the sealed blocks, and the sealed entries whose idempotency keys are no longer needed.
func (f *floor) advance(state State) {
	sealed, windowMs := f.getCatalog().GetEnd(), f.config.Log.GetIdempotencyWindowMs()
	windowStartMs := state.SteadyClockMs - windowMs
	if count := len(f.samples); count == 0 || state.SteadyClockMs-f.samples[count-1].steadyClockMs > windowMs/samplesPerWindow {
		f.samples = append(f.samples, logSizeSample{state.SteadyClockMs, state.Finalized.Index})
	}
	for len(f.samples) > 1 && f.samples[1].steadyClockMs < windowStartMs {
		f.samples = slices.Delete(f.samples, 0, 1)
	}
	if oldest := f.samples[0]; oldest.steadyClockMs < windowStartMs {
		f.index = max(f.index, min(oldest.logSize, sealed.Index))
	}
	archived := f.sealer.archived
	if !f.keeper.unreadable.isEmpty() {
		archived = storage.Position{}
	}
	f.config.Store.SetFloor(storage.Position{Index: f.index, Height: sealed.Height}, archived)
	f.isColdTierReadable = f.holdings.areReadable(f.getCatalog().getSegmentsFrom(f.config.Store.GetWindowUsage().FirstIndex))
	f.config.Store.SuspendEviction(!f.isColdTierReadable)
	if f.isReading || f.index >= sealed.Index {
		return
	}
	f.isReading = true
	isInWindow := func(segment *pb.Segment) bool { return segment.GetSealedAtSteadyClockMs() >= windowStartMs }
	Read(f.Service, func(r *Reader) (uint64, error) { return r.findFirstIndex(isInWindow) }, func(index uint64, err error) {
		if err == nil {
			f.index = max(f.index, index)
		}
		f.config.Scheduler.RunAfter(retryDelay, func() { f.isReading = false })
	})
}
