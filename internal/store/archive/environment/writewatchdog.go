package environment

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// writeWatchdog detects an object store whose writes hang. The duration of an upload cannot tell that from a slow link,
// so the watchdog writes an empty object beside any write that takes BucketIdleTime. It cancels nothing. It is confined to the loop.
type writeWatchdog struct {
	pendingCount int
	// progressAt is when the latest write or probe ended, or when pendingCount left 0.
	progressAt time.Duration
	isProbing  bool
	Err        error
}

func (w *writeWatchdog) startWrite(now time.Duration) {
	if w.pendingCount++; w.pendingCount == 1 {
		w.progressAt = now
	}
}

func (w *writeWatchdog) finishWrite(now time.Duration) {
	w.pendingCount, w.progressAt, w.Err = w.pendingCount-1, now, nil
}

func (w *writeWatchdog) CheckWrites(env *Environment) {
	if w.pendingCount == 0 || w.isProbing || env.Scheduler.GetElapsed()-w.progressAt < BucketIdleTime {
		return
	}
	w.isProbing = true
	key, progressAt := format.FormatLogKey(env.Log.ID)+"/write-probe"+env.FormatOwnSuffix(), w.progressAt
	env.Scheduler.RunAfter(BucketSilenceTimeout-BucketIdleTime, func() {
		if w.progressAt == progressAt {
			w.Err = fmt.Errorf("no write to the object store has ended for %v, not even that of an empty object", BucketSilenceTimeout)
			env.Logger.Error("writes to the object store hang", "error", w.Err)
		}
	})
	env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if env.Bucket.Put(key, nil) == nil {
			_ = env.Bucket.Delete(key) // An empty object that remains does no harm.
		}
	}, func() {
		// A probe that ends after its report has usually timed out, so only the end of a write clears err.
		w.isProbing, w.progressAt = false, env.Scheduler.GetElapsed()
	})
}
