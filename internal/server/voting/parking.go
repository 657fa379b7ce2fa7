package voting

import (
	"slices"
	"time"
)

// parkingDurations lists the times after which a parked task is reconciled again, even if nothing has happened to it.
// The long one is for a task whose judge was called, or that has been parked before, unless a call has failed.
var parkingDurations = [...]time.Duration{4 * time.Second, 32 * time.Second}

// With slow judges, most tasks wait only for verdicts. They are parked, so that a reconciliation does not visit the whole backlog.

type parkedTask struct {
	task *task
	// until is outdated if it differs from task.parkedUntil.
	until time.Duration
}

// activateTask must accompany each event that can give a parked task something to reconcile.
func (v *Voter) activateTask(t *task) {
	if t.parkedUntil != 0 && !t.isRemoved {
		t.parkedUntil, v.orderedTasks = 0, append(v.orderedTasks, t)
	}
}

// activateParked activates the tasks that are parked until at most limit.
func (v *Voter) activateParked(limit time.Duration) {
	for level, queue := range v.parked {
		for ; len(queue) > 0 && queue[0].until <= limit; queue[0], queue = (parkedTask{}), queue[1:] {
			if first := queue[0]; first.task.parkedUntil == first.until {
				v.activateTask(first.task)
			}
		}
		// The elements of decided proposals would keep their tasks alive.
		for len(queue) > 0 && queue[0].task.isRemoved {
			queue[0], queue = parkedTask{}, queue[1:]
		}
		v.parked[level] = queue
	}
}

func (v *Voter) parkIdleTasks(now time.Duration) {
	v.orderedTasks = slices.DeleteFunc(v.orderedTasks, func(t *task) bool {
		if !v.isIdleUntil(t, now+parkingDurations[0]) {
			return false
		}
		level := 0
		hasFailed := t.retryDelay > 0 || t.hasFinalError
		if (t.isJudgeStarted || now-t.admittedAt > parkingDurations[0]) && !hasFailed &&
			v.isIdleUntil(t, now+parkingDurations[1]) {
			level = 1
		}
		v.unloadCase(t)
		t.parkedUntil = now + parkingDurations[level]
		v.parked[level] = append(v.parked[level], parkedTask{task: t, until: t.parkedUntil})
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
