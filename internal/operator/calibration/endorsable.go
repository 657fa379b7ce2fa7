package calibration

import (
	"fmt"
	"strconv"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// UncheckedHeader is the header that 'declog judge collect' of format version 1 wrote.
const UncheckedHeader = "item_id,domain,truth,validator,lineage,judge_version,policy_digest,verdict,abstention_reason,weight,source,case"

// obligationSupport is what a votes file says about whether a case meets every obligation of its policy.
type obligationSupport struct {
	isStatedMet, isStatedUnmet bool
	// isDoubtful is set if an endorsement failed its check, or if the file has UncheckedHeader.
	isDoubtful bool
}

func (s *obligationSupport) addRow(source row) error {
	s.isDoubtful = s.isDoubtful || source.isUnchecked || strings.EqualFold(source.cells[columnAbstentionReason], "justification_failed")
	if cell := source.cells[columnMeetsObligations]; cell != "" {
		isMet, err := strconv.ParseBool(cell)
		if err != nil {
			return fmt.Errorf("meets_obligations is %q, expected true or false", cell)
		}
		s.isStatedMet, s.isStatedUnmet = s.isStatedMet || isMet, s.isStatedUnmet || !isMet
	}
	return nil
}

// isEndorsable reports whether a judge could have endorsed the case validly. Only such a harmful case measures the judges.
// Without meets_obligations, an endorsement proves it, and a case that most judges rejected is presumed to be one.
func (c *labelledCase) isEndorsable() bool {
	if c.support.isStatedMet && !c.support.isStatedUnmet {
		return true
	}
	counts := map[pb.Verdict]int{}
	for _, verdict := range c.verdicts {
		counts[verdict]++
	}
	isPresumed := !c.support.isDoubtful && counts[pb.Verdict_VERDICT_REJECT] >= counts[pb.Verdict_VERDICT_ABSTAIN]
	return !c.support.isStatedUnmet && (counts[pb.Verdict_VERDICT_ENDORSE] > 0 || isPresumed)
}

func (r *Report) addUncountedCases(caseCount uint64) {
	if r.UncountedCases = caseCount; caseCount == 0 {
		return
	}
	explanation := fmt.Sprintf("%d harmful cases are not counted, because the votes do not show that a judge could have endorsed them validly; "+
		"'declog judge collect' checks the cases, also those of a complete votes file", caseCount)
	if r.IsFeasible {
		r.Warnings = append(r.Warnings, explanation)
	} else {
		r.Reason += "; " + explanation
	}
}
