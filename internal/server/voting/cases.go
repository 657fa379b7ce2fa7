package voting

import "github.com/pilgrim-cloud/declog/justification"

// A task's case has its unpacked bundle until nothing is expected to read it soon. From then on, each reader unpacks
// a copy of its own, and the case keeps only the results of its checks.
//
// Invariant: the memory of a bundle is reused only while no job of readCase runs, and no judge can be reading it.

// readCase runs work on the task's case outside the loop, and then done.
func (v *Voter) readCase(t *task, work func(judged *justification.Case), done func()) {
	judged := t.judged
	t.readerCount++
	v.checks.runCheck(check{
		client: t.getClient(), estimatedTime: t.checkTime,
		work: func() { work(judged) },
		done: func() {
			t.readerCount--
			done()
		},
	})
}

func (t *task) hasIdleContents() bool {
	return !t.isRemoved && t.judged != nil && t.judged.LoadBundle == nil && t.readerCount == 0
}

// mayAwaitJudge reports whether the task has contents that have passed the screening, and that no judge has got.
func (t *task) mayAwaitJudge() bool {
	return t.hasIdleContents() && !t.wasJudgeCalled && t.isScreened && t.screenedJudgment == nil
}

// unloadCase frees the contents of a task whose judge is not called soon.
func (v *Voter) unloadCase(t *task) {
	if t.mayAwaitJudge() {
		t.judged = t.judged.UnloadCase(nil)
		t.judged.LoadBundle = v.evidence.RecycleBundle(t.id)
		t.shareChange()
	}
}

// lendCase hands the contents to the judge call that is about to start, which frees them once it has read them.
func (v *Voter) lendCase(t *task) {
	if t.mayAwaitJudge() {
		unpack, recycle := v.evidence.DetachBundle(t.id)
		t.judged = t.judged.UnloadCase(recycle)
		t.judged.LoadBundle = unpack
		t.shareChange()
	}
}

// shareChange lets a case that no one has read yet refer to the ledger's copy of the attempt instead of the push's.
func (t *task) shareChange() {
	if t.ordered != nil {
		t.judged.Change = t.judged.Change.WithSource(t.ordered.GetSignedProposal().GetProposal().GetChange())
	}
}

// shareAttempt frees the push's copy of the attempt, unless the case has it.
func (v *Voter) shareAttempt(t *task) {
	if t.isAttemptShared {
		return
	}
	if t.isAttemptShared = true; t.header != nil {
		t.header = t.ordered
	}
	v.evidence.ShareAttempt(t.id, t.ordered)
}

// recycleBundle frees the contents of a task that has its vote. No judge may be reading them.
func (v *Voter) recycleBundle(t *task) {
	if t.hasIdleContents() {
		t.judged = t.judged.WithBundle(nil)
		t.judged.LoadBundle = v.evidence.RecycleBundle(t.id)
	}
}

// awaitBundle calls repeatRead once the bundle, which the spool has lost, is back, or the task is removed.
func (v *Voter) awaitBundle(t *task, repeatRead func()) {
	t.failedReads = append(t.failedReads, repeatRead)
	v.activateTask(t)
}

// lacksBundle reports whether the bundle has not arrived, or is lost and needed.
func (t *task) lacksBundle() bool { return t.header == nil || len(t.failedReads) > 0 }

func (v *Voter) repeatFailedReads(t *task) {
	if reads := t.failedReads; len(reads) > 0 && (t.isRemoved || v.evidence.HasBundle(t.id)) {
		t.failedReads = nil
		for _, repeatRead := range reads {
			repeatRead()
		}
	}
}
