package repair

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

const (
	// blockedReadTimeout applies to a directory, whose reads have no timeout. A blocked one stops the probe and the scrub.
	blockedReadTimeout = objectstore.S3TransferTimeout + environment.MaxProbeInterval
)

// bucketWatchdog detects an object store that hangs. Unlike the reconciler's probe, it depends on the end of no job.
type bucketWatchdog struct {
	env *environment.Environment
	// answerCount is the value that environment.BucketAnswerCount has had since answeredAt.
	answerCount           uint64
	answeredAt, checkedAt time.Duration
	isReading             bool
	err                   error
}

// checkAnswers takes the duration of the reconciler's read in progress.
func (w *bucketWatchdog) checkAnswers(readDuration time.Duration) {
	if readDuration > blockedReadTimeout {
		w.setError(fmt.Errorf("a read of the object store has not ended after %v", blockedReadTimeout))
		return
	}
	now, last := w.env.Scheduler.GetElapsed(), w.env.GetCatalog().GetLast()
	if count := w.env.BucketAnswerCount.Load(); count != w.answerCount || last == nil {
		w.answerCount, w.answeredAt, w.err = count, now, nil
	} else if now-w.checkedAt > environment.BucketIdleTime { // This validator was paused or not caught up, so it made no read.
		w.answeredAt = now - environment.BucketIdleTime
	}
	if w.checkedAt = now; now-w.answeredAt >= environment.BucketSilenceTimeout {
		w.setError(fmt.Errorf("no read of the object store has succeeded for %v", environment.BucketSilenceTimeout))
	}
	if w.isReading || now-w.answeredAt < environment.BucketIdleTime {
		return
	}
	w.isReading = true
	w.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		_, err := w.env.Bucket.GetRange(w.env.FormatOwnKey(last), 0, 1)
		w.env.CountBucketAnswer(err)
	}, func() { w.env.Scheduler.RunAfter(environment.RetryDelay/4, func() { w.isReading = false }) })
}

func (w *bucketWatchdog) setError(err error) {
	if w.err == nil {
		w.err = err
		w.env.Logger.Error("all objects count as missing", "error", err)
	}
}
