package voting

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// maxVoteDelay is the longest time for which a block vote and its ballot wait for the verdicts on the block's attempts.
// A verdict that misses that ballot is ordered a whole round later. See journal/judging-after-admission.md.
const maxVoteDelay = 5 * time.Millisecond

// voteDelay postpones block votes while verdicts are about to be ready. It does nothing for a judge that is too slow for that.
type voteDelay struct {
	scheduler runloop.Scheduler
	// judgeTime is a moving average of the duration of a judge call.
	judgeTime time.Duration
	// generation counts the releases. Work of an earlier generation delays no vote.
	generation, workCount int
	callbacks             []func()
}

func (d *voteDelay) recordJudgeTime(duration time.Duration) {
	d.judgeTime += (duration - d.judgeTime) / 16
}

// beginWork delays votes until endWork is called.
func (d *voteDelay) beginWork() (endWork func()) {
	if d.judgeTime > maxVoteDelay {
		return func() {}
	}
	d.workCount++
	generation := d.generation
	return func() {
		if generation != d.generation {
			return
		}
		if d.workCount--; d.workCount == 0 {
			d.releaseVotes(generation)
		}
	}
}

// runAfterWork runs the callbacks in the order of the calls, each within maxVoteDelay.
func (d *voteDelay) runAfterWork(callback func()) {
	if d.workCount == 0 {
		callback()
		return
	}
	if d.callbacks = append(d.callbacks, callback); len(d.callbacks) == 1 {
		generation := d.generation
		d.scheduler.RunAfter(maxVoteDelay, func() { d.releaseVotes(generation) })
	}
}

func (d *voteDelay) releaseVotes(generation int) {
	if generation != d.generation {
		return
	}
	callbacks := d.callbacks
	d.generation, d.workCount, d.callbacks = generation+1, 0, nil
	for _, callback := range callbacks {
		callback()
	}
}
