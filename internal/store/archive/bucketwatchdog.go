package archive

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// After bucketIdleTime without an answered read, the bucketWatchdog makes one. After bucketSilenceTimeout, it reports an error.
const (
	bucketIdleTime       = 4 * time.Second
	bucketSilenceTimeout = maxProbeInterval - time.Second
	// blockedReadTimeout applies to a directory, whose reads have no timeout. A blocked one stops the probe and the scrub.
	blockedReadTimeout = s3TransferTimeout + maxProbeInterval
)

// bucketWatchdog detects an object store that hangs. Unlike the reconciler's probe, it depends on the end of no job.
type bucketWatchdog struct {
	env *environment
	// answerCount is the value that environment.bucketAnswerCount has had since answeredAt.
	answerCount           uint64
	answeredAt, checkedAt time.Duration
	isReading             bool
	err                   error
}

// countBucketAnswer takes the result of a read of the object store. It is safe for concurrent use.
func (e *environment) countBucketAnswer(err error) {
	if err == nil || isLoss(err) {
		e.bucketAnswerCount.Add(1)
	}
}

// checkAnswers takes the duration of the reconciler's read in progress.
func (w *bucketWatchdog) checkAnswers(readDuration time.Duration) {
	if readDuration > blockedReadTimeout {
		w.setError(fmt.Errorf("a read of the object store has not ended after %v", blockedReadTimeout))
		return
	}
	now, last := w.env.Scheduler.GetElapsed(), w.env.getCatalog().getLast()
	if count := w.env.bucketAnswerCount.Load(); count != w.answerCount || last == nil {
		w.answerCount, w.answeredAt, w.err = count, now, nil
	} else if now-w.checkedAt > bucketIdleTime { // This validator was paused or not caught up, so it made no read.
		w.answeredAt = now - bucketIdleTime
	}
	if w.checkedAt = now; now-w.answeredAt >= bucketSilenceTimeout {
		w.setError(fmt.Errorf("no read of the object store has succeeded for %v", bucketSilenceTimeout))
	}
	if w.isReading || now-w.answeredAt < bucketIdleTime {
		return
	}
	w.isReading = true
	w.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		_, err := w.env.Bucket.GetRange(w.env.formatOwnKey(last), 0, 1)
		w.env.countBucketAnswer(err)
	}, func() { w.env.Scheduler.RunAfter(retryDelay/4, func() { w.isReading = false }) })
}

func (w *bucketWatchdog) setError(err error) {
	if w.err == nil {
		w.err = err
		w.env.Logger.Error("all objects count as missing", "error", err)
	}
}
