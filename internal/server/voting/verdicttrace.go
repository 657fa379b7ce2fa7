package voting

import "github.com/pilgrim-cloud/declog/internal/server/trace"

// classifyVerdict returns what the verdict of a task waits for, at the time of its admission.
func (t *task) classifyVerdict() trace.Step {
	switch {
	case t.heldResult != nil:
		return trace.VerdictReady
	case t.header == nil:
		return trace.VerdictLacksBundle
	case !t.isAuthentic:
		return trace.VerdictAwaitsCheck
	default:
		return trace.VerdictAwaitsJudge
	}
}

// traceVerdict is called when a verdict is released.
func (v *Voter) traceVerdict(t *task) {
	v.config.RecordStepSince(t.verdictStep, t.admittedAt)
	if t.wasJudgeCalled {
		v.config.Trace.RecordStep(trace.JudgeStart, max(t.call.GetStartTime()-t.admittedAt, 0))
	}
}

// traceDecision counts the blocks from the task's attempt to the finalized block that has closed it.
func (v *Voter) traceDecision(t *task) {
	if t != nil && t.admitted != nil {
		extraBlockCount := max(v.config.Finalized.GetHeight()-t.admitted.Position.Height, 2) - 2
		v.config.RecordStepSince(min(trace.DecisionAfter2Blocks+trace.Step(extraBlockCount), trace.DecisionAfterMoreBlocks), t.createdAt)
	}
}
