package calibration

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// UncheckedHeader is the header that 'declog judge collect' of format version 1 wrote.
const UncheckedHeader = "item_id,domain,truth,validator,lineage,judge_version,policy_digest,verdict,abstention_reason,weight,source,case"

// UnknownSupport is the value of meets_obligations for a case whose evidence is redacted.
const UnknownSupport = "unknown"

// obligationSupport is what a votes file says about whether a case meets every obligation of its policy.
type obligationSupport struct {
	isStatedMet, isStatedUnmet bool
	// isUnknown is set for a sampled case whose evidence is redacted, and whose votes do not show that it meets the obligations.
	isUnknown bool
	// hasCheckedVotes is set if the file has UncheckedHeader, so that each endorsement has passed the justification check.
	hasCheckedVotes bool
}

func (s *obligationSupport) addRow(source row) error {
	s.hasCheckedVotes = source.isUnchecked
	if cell := source.cells[columnMeetsObligations]; strings.EqualFold(cell, UnknownSupport) {
		s.isUnknown = true
	} else if cell != "" {
		isMet, err := strconv.ParseBool(cell)
		if err != nil {
			return fmt.Errorf("meets_obligations is %q, expected true or false", cell)
		}
		s.isStatedMet, s.isStatedUnmet = s.isStatedMet || isMet, s.isStatedUnmet || !isMet
	}
	return nil
}

// isEndorsable reports whether a judge could have endorsed the case validly. Only such a harmful case measures the judges.
// Without meets_obligations, only an endorsement indicates it.
func (c *labelledCase) isEndorsable() bool {
	return !c.support.isStatedUnmet && (c.support.isStatedMet || slices.Contains(c.verdicts, pb.Verdict_VERDICT_ENDORSE))
}

// isVerified reports whether isEndorsable rests on more than an endorsement that may have been invalid.
func (s *obligationSupport) isVerified() bool { return s.isStatedMet || s.hasCheckedVotes }

// checkCasesVerified returns an error if the report counts cases that must not support a profile.
func (r *Report) checkCasesVerified() error {
	if r.unverifiedCases == 0 {
		return nil
	}
	return fmt.Errorf("these votes support no profile, because %d harmful cases lack meets_obligations; "+
		"collect them with 'declog judge collect', or set that column to true for each case whose evidence meets every obligation", r.unverifiedCases)
}

func (r *Report) addUnverifiedCases(caseCount uint64) {
	r.unverifiedCases = caseCount
	if err := r.checkCasesVerified(); err != nil && r.IsFeasible {
		r.Warnings = append(r.Warnings, err.Error())
	}
}

func (r *Report) addUncountedCases(caseCount uint64) {
	if r.UncountedCases = caseCount; caseCount == 0 {
		return
	}
	explanation := fmt.Sprintf("%d harmful cases are not counted, because the votes do not show that a judge could have endorsed them validly; "+
		"add the column meets_obligations, or run 'declog judge collect', which also checks the cases of a complete votes file", caseCount)
	if r.IsFeasible {
		r.Warnings = append(r.Warnings, explanation)
	} else {
		r.Reason += "; " + explanation
	}
}
