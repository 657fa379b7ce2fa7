package voting

import (
	"slices"
	"time"
)

// parkingDurations lists the times after which a parked task is reconciled again, even if nothing has happened to it.
// The long one is for a task whose judge was called, or that has been parked before, unless a call has failed.
var parkingDurations = [...]time.Duration{4 * time.Second, 32 * time.Second}

// With slow judges, most tasks wait only for verdicts. They are parked, so that a reconciliation does not visit the whole backlog.

// parkedTasks is a list in ascending order of parkedUntil, whose links are fields of the tasks.
//
// Invariant: a task leaves it as soon as it is activated or removed. An element that stayed until its time would keep
// the decided proposals of 32 s alive, which are three times the pending ones.
type parkedTasks struct{ first, last *task }

// parking is the part of a task that is zero unless the task is parked.
type parking struct {
	parkedIn                   *parkedTasks
	parkedUntil                time.Duration
	previousParked, nextParked *task
}

func (p *parkedTasks) appendTask(t *task, until time.Duration) {
	if t.parking = (parking{parkedIn: p, parkedUntil: until, previousParked: p.last}); p.last == nil {
		p.first = t
	} else {
		p.last.nextParked = t
	}
	p.last = t
}

func (t *task) leaveParking() (wasParked bool) {
	if t.parkedIn == nil {
		return false
	}
	if t.previousParked == nil {
		t.parkedIn.first = t.nextParked
	} else {
		t.previousParked.nextParked = t.nextParked
	}
	if t.nextParked == nil {
		t.parkedIn.last = t.previousParked
	} else {
		t.nextParked.previousParked = t.previousParked
	}
	t.parking = parking{}
	return true
}

// activateTask must accompany each event that can give a parked task something to reconcile.
func (v *Voter) activateTask(t *task) {
	if t.leaveParking() {
		v.orderedTasks = append(v.orderedTasks, t)
	}
}

// activateParked activates the tasks that are parked until at most limit.
func (v *Voter) activateParked(limit time.Duration) {
	for level := range v.parked {
		for list := &v.parked[level]; list.first != nil && list.first.parkedUntil <= limit; {
			v.activateTask(list.first)
		}
	}
}

func (v *Voter) parkIdleTasks(now time.Duration) {
	v.orderedTasks = slices.DeleteFunc(v.orderedTasks, func(t *task) bool {
		if t.isRemoved || !v.isIdleUntil(t, now+parkingDurations[0]) {
			return false
		}
		level := 0
		hasFailed := t.retryDelay > 0 || t.hasFinalError
		if (t.isJudgeStarted || now-t.admittedAt > parkingDurations[0]) && !hasFailed &&
			v.isIdleUntil(t, now+parkingDurations[1]) {
			level = 1
		}
		v.unloadCase(t)
		v.shareAttempt(t)
		v.parked[level].appendTask(t, now+parkingDurations[level])
		return true
	})
}

// isIdleUntil reports whether only an event can give Reconcile work on the task before until.
func (v *Voter) isIdleUntil(t *task, until time.Duration) bool {
	if t.admitted == nil || !t.admitted.IsAvailable() || t.sentSequence != 0 || t.isUnsent || t.isUncut ||
		v.needsObjectionCheck(t) || len(v.listDueNotices(t, true)) > 0 {
		return false
	}
	hasEvidence := t.shardSyncNumber != 0 && (t.header != nil || !v.isAsked(t)) && len(t.failedReads) == 0
	hasChecks := t.isChecked == t.isEvidenceChecked && (t.judged == nil || t.isAuthentic)
	judgeTimeout := time.Duration(v.config.Log.Parameters.GetJudgeTimeoutMs()) * time.Millisecond
	return hasEvidence && hasChecks && (t.isJudgeStarted && until < t.judgeStartedAt+judgeTimeout || !v.needsJudgment(t))
}
