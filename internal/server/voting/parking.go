package voting

import (
	"slices"
	"time"
)

// parkingDuration is the time after which a parked task is reconciled again, even if nothing has happened to it.
const parkingDuration = 4 * time.Second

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
	for ; len(v.parked) > 0 && v.parked[0].until <= limit; v.parked[0], v.parked = (parkedTask{}), v.parked[1:] {
		if first := v.parked[0]; first.task.parkedUntil == first.until {
			v.activateTask(first.task)
		}
	}
}

func (v *Voter) parkIdleTasks(now time.Duration) {
	until := now + parkingDuration
	v.orderedTasks = slices.DeleteFunc(v.orderedTasks, func(t *task) bool {
		if v.isIdleUntil(t, until) {
			t.parkedUntil, v.parked = until, append(v.parked, parkedTask{task: t, until: until})
		}
		return t.parkedUntil != 0
	})
}

// isIdleUntil reports whether only an event can give Reconcile work on the task before until.
func (v *Voter) isIdleUntil(t *task, until time.Duration) bool {
	if t.admitted == nil || !t.admitted.IsAvailable() || t.sentSequence != 0 || t.isUnsent || t.isUncut ||
		v.needsObjectionCheck(t) || len(v.listDueNotices(t, true)) > 0 {
		return false
	}
	hasEvidence := t.shardSyncNumber != 0 && (t.header != nil || !v.isAsked(t))
	hasChecks := t.isChecked == t.isEvidenceChecked && (t.judged == nil || t.isAuthentic)
	judgeTimeout := time.Duration(v.config.Log.Parameters.GetJudgeTimeoutMs()) * time.Millisecond
	return hasEvidence && hasChecks && (t.isJudgeStarted && until < t.judgeStartedAt+judgeTimeout || !v.needsJudgment(t))
}
