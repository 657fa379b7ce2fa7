package archive

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// writeWatchdog detects an object store whose writes hang. The duration of an upload cannot tell that from a slow link,
// so the watchdog writes an empty object beside any write that takes bucketIdleTime. It cancels nothing. It is confined to the loop.
type writeWatchdog struct {
	pendingCount int
	// progressAt is when the latest write or probe ended, or when pendingCount left 0.
	progressAt time.Duration
	isProbing  bool
	err        error
}

func (w *writeWatchdog) startWrite(now time.Duration) {
	if w.pendingCount++; w.pendingCount == 1 {
		w.progressAt = now
	}
}

func (w *writeWatchdog) finishWrite(now time.Duration) {
	w.pendingCount, w.progressAt, w.err = w.pendingCount-1, now, nil
}

func (w *writeWatchdog) checkWrites(env *environment) {
	if w.pendingCount == 0 || w.isProbing || env.Scheduler.GetElapsed()-w.progressAt < bucketIdleTime {
		return
	}
	w.isProbing = true
	key, progressAt := formatLogKey(env.Log.ID)+"/write-probe"+env.formatOwnSuffix(), w.progressAt
	env.Scheduler.RunAfter(bucketSilenceTimeout-bucketIdleTime, func() {
		if w.progressAt == progressAt {
			w.err = fmt.Errorf("no write to the object store has ended for %v, not even that of an empty object", bucketSilenceTimeout)
			env.Logger.Error("writes to the object store hang", "error", w.err)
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
