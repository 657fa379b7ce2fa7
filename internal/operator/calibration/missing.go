package calibration

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A missing vote counts as an endorsement wherever a threshold, a budget or a stage is derived, because that makes each of them
// stricter under both labels. On a valid case it is unusable only in meetsEpsilon, which can refuse a profile but not change it.

// verdictMissing stands for a vote that no judge gave: a failed call, or an abstention that does not say that the judge answered.
const verdictMissing pb.Verdict = -1

// IsMissingVote reports whether vote is an abstention that does not show that the judge has assessed the case.
func IsMissingVote(vote *pb.Vote) bool {
	reason := vote.GetAbstentionReason()
	return vote.GetVerdict() == pb.Verdict_VERDICT_ABSTAIN &&
		reason != pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN && reason != pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED
}

// groupVoters returns the validators by their verdict. No judge has seen a valid case that misses an obligation, so all its votes are missing.
func (c *labelledCase) groupVoters() (endorsers, rejecters, missing validatorset.Set) {
	for validator, verdict := range c.verdicts {
		switch verdict {
		case pb.Verdict_VERDICT_ENDORSE:
			endorsers.Add(validator)
		case pb.Verdict_VERDICT_REJECT:
			rejecters.Add(validator)
		case verdictMissing:
			missing.Add(validator)
		}
	}
	if c.isValid && (!c.isEndorsable() || c.support.isUnknown) {
		missing = validatorset.NewRange(len(c.verdicts))
	}
	return endorsers, rejecters, missing
}

// meetsEpsilon reports whether the valid cases, with their missing votes, support epsilonPPB for a threshold.
// The bound holds for all lower thresholds at once, so deriving the threshold from the same cases keeps its confidence.
func (a *Accumulator) meetsEpsilon(threshold, epsilonPPB uint64) bool {
	return int64(a.countMisses(threshold)) <= policy.CountSampleExceedances(a.unusableOrMissing.countFrom(0), epsilonPPB, policy.Billion, a.drawCount)
}

// countMisses returns the number of valid cases whose actual endorsements are below threshold + F.
func (a *Accumulator) countMisses(threshold uint64) uint64 {
	slack := a.weights.TotalWeight - threshold + 1
	return a.unusableOrMissing.countFrom(slack - min(slack, a.weights.ByzantineWeight))
}

// checkMissingVotes makes a feasible report infeasible if the missing votes break its epsilon.
func (a *Accumulator) checkMissingVotes(report *Report, options Options) {
	if !report.IsFeasible || a.incompleteCases == 0 {
		return
	}
	if a.meetsEpsilon(*report.Threshold, options.EpsilonPPB) {
		report.Warnings = append(report.Warnings, fmt.Sprintf("%d cases have votes that no judge gave, or abstentions without an abstention_reason; "+
			"they count as endorsements, which can only make the profile stricter", a.incompleteCases))
		return
	}
	explanation := fmt.Sprintf("with their missing votes, %d of %d valid cases miss the threshold %d beside f lying validators, which exceeds epsilon %g; "+
		"a missing vote (a failed call, an abstention without an abstention_reason, or a case that fails an obligation) never lowers the threshold, "+
		"so collect those votes again, or raise --epsilon or --outage-reserve", a.countMisses(*report.Threshold), report.ValidCases, *report.Threshold, report.Epsilon)
	if options.isRederivation {
		report.Warnings = append(report.Warnings, explanation)
	} else {
		report.IsFeasible, report.Threshold, report.Reason = false, nil, explanation
	}
}
