package voting

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// A block vote and its ballot wait for the verdicts on the block's attempts, because a verdict that misses that ballot is ordered
// a round later. A decision takes about roundsPerDecision rounds, so a wait of up to that fraction of a round pays.
// The minimum covers the check of the signatures and the sync of the draws.
// See journal/judging-after-admission.md and journal/round-pacing.md.
const (
	roundsPerDecision                    = 4
	minVoteDelayLimit, maxVoteDelayLimit = 8 * time.Millisecond, 25 * time.Millisecond
)

// voteDelay postpones block votes while verdicts are about to be ready. It does nothing for a judge that is too slow for that.
type voteDelay struct {
	scheduler runloop.Scheduler
	// judgeTime is a moving average of the duration of a judge call.
	judgeTime time.Duration
	// roundTime is the duration of the last round without this delay.
	roundTime time.Duration
	// generation counts the releases. Work of an earlier generation delays no vote.
	generation, workCount int
	callbacks             []func()
}

func (d *voteDelay) recordJudgeTime(duration time.Duration) {
	d.judgeTime += (duration - d.judgeTime) / 16
}

// SetRoundTime takes the time from the replica's last block vote to the next proposal.
func (v *Voter) SetRoundTime(duration time.Duration) { v.delay.roundTime = duration }

func (d *voteDelay) getLimit() time.Duration {
	return min(max(d.roundTime/roundsPerDecision, minVoteDelayLimit), maxVoteDelayLimit)
}

// beginWork delays votes until endWork is called.
func (d *voteDelay) beginWork() (endWork func()) {
	if d.judgeTime > d.getLimit() {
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

// runAfterWork runs the callbacks in the order of the calls, each within the limit.
func (d *voteDelay) runAfterWork(callback func()) {
	if d.workCount == 0 {
		callback()
		return
	}
	if d.callbacks = append(d.callbacks, callback); len(d.callbacks) == 1 {
		generation := d.generation
		d.scheduler.RunAfter(d.getLimit(), func() { d.releaseVotes(generation) })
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
