package voting

import (
	"cmp"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
)

// GetJudgeTime is load.JudgeQueue.GetJudgeTime.
func (v *Voter) GetJudgeTime() time.Duration { return v.judgeQueue.GetJudgeTime(v.config.GetElapsed()) }

// TakeMissingEvidence counts only available attempts, because a faulty ingress can order others whose bundles do not exist.
func (v *Voter) TakeMissingEvidence() (missing load.MissingEvidence) {
	for _, t := range v.fallbacks.missing {
		if t.header != nil {
			missing.ArrivedCount++
		}
	}
	v.fallbacks.missing = nil
	for _, t := range v.orderedTasks {
		if !t.isRemoved && t.header == nil && v.isAsked(t) && t.admitted.IsAvailable() && v.needsJudgment(t) {
			v.fallbacks.missing = append(v.fallbacks.missing, t)
		}
	}
	if missing.Count = len(v.fallbacks.missing); missing.Count > 0 {
		slices.SortFunc(v.fallbacks.missing, func(a, b *task) int { return cmp.Compare(a.admittedAt, b.admittedAt) })
		missing.MaxAge = v.config.GetElapsed() - v.fallbacks.missing[missing.Count/8].admittedAt
	}
	return missing
}
