package calibration

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MaxValidity is the longest time for which votes support a profile.
const MaxValidity = 365 * 24 * time.Hour

// Validity makes a profile that is built at the time Now expire Duration after its oldest vote.
type Validity struct {
	Duration time.Duration
	Now      time.Time
}

func (c *labelledCase) addJudgedAt(cell string) error {
	if cell == "" {
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, time.DateOnly} {
		if judgedAt, err := time.Parse(layout, cell); err == nil && judgedAt.UnixMilli() > 0 {
			c.judgedAt = selectEarlier(c.judgedAt, judgedAt)
			return nil
		}
	}
	return fmt.Errorf("judged_at is %q, expected a time after 1970 such as 2027-01-31T12:00:00Z or 2027-01-31", cell)
}

// selectEarlier ignores a zero time.
func selectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

// findOldestVoteMs returns 0 if neither the rows nor ModifiedAt date the votes.
func (v *Votes) findOldestVoteMs(domain string) int64 {
	oldest := v.ModifiedAt
	for _, labelled := range v.cases {
		if labelled.domain == domain {
			oldest = selectEarlier(oldest, labelled.judgedAt)
		}
	}
	return max(oldest.UnixMilli(), 0)
}

// addCaseFacts records what buildDatedProfile needs to know about the cases of domain.
func (r *Report) addCaseFacts(cases []*labelledCase, domain string) {
	r.hasVoteTimes = true
	for _, labelled := range cases {
		if labelled.domain != domain {
			continue
		}
		r.hasVoteTimes = r.hasVoteTimes && !labelled.judgedAt.IsZero()
		if len(labelled.failedCallers) > 0 && !labelled.isValid {
			r.failedCaseCount++
		}
	}
	if err := r.checkCallsAnswered(); err != nil {
		r.Warnings = append(r.Warnings, err.Error())
	}
}

// checkCallsAnswered returns an error if a failed call may hide a wrong endorsement.
func (r *Report) checkCallsAnswered() error {
	if r.failedCaseCount == 0 {
		return nil
	}
	return fmt.Errorf("these votes support no profile, because in %d harmful cases the abstention_reason is a failed call of a judge; "+
		"pass the file to 'declog judge collect --reuse', which repeats only those calls", r.failedCaseCount)
}

// buildDatedProfile is BuildProfile with the expiry that the age of the votes allows. If previous, which may be nil,
// rests on the same verdicts and no judged_at dates them, they are at least as old as it says; if it does not say, its expiry is not extended.
func (r *Report) buildDatedProfile(source *pb.Policy, provenance string, validity Validity, previous *pb.Profile) (*pb.Profile, error) {
	if err := r.checkCallsAnswered(); err != nil {
		return nil, err
	}
	profile, err := r.BuildProfile(source, provenance, 0)
	if err != nil {
		return nil, err
	}
	if policy.IsFromReducedSample(profile) {
		return nil, fmt.Errorf("the votes of domain %q are a sample without its near-duplicates, which may be the judges' errors; write them again with 'declog sample votes'", source.GetDomain())
	}
	if r.policyDigest == "" && len(previous.GetPolicyDigest()) > 0 && !bytes.Equal(previous.GetPolicyDigest(), profile.GetPolicyDigest()) {
		return nil, fmt.Errorf("the policy of domain %q has changed since its last profile, and the votes have no policy_digest to show that they were cast under the new one; "+
			"collect new votes, which must have the policy_digest sha256:%x", source.GetDomain(), profile.GetPolicyDigest())
	}
	nowMs, durationMs := validity.Now.UnixMilli(), min(validity.Duration, MaxValidity).Milliseconds()
	profile.JudgedAtMs = min(profile.GetJudgedAtMs(), nowMs)
	if !r.hasVoteTimes && bytes.Equal(previous.GetVotesDigest(), profile.GetVotesDigest()) {
		profile.JudgedAtMs = min(profile.GetJudgedAtMs(), cmp.Or(previous.GetJudgedAtMs(), previous.GetExpiresAtMs()-durationMs))
	}
	if profile.ExpiresAtMs = profile.GetJudgedAtMs() + durationMs; profile.GetExpiresAtMs() <= nowMs {
		return nil, fmt.Errorf("the votes of domain %q date from %s, so a profile that is valid for %s has expired; collect new votes",
			source.GetDomain(), time.UnixMilli(profile.GetJudgedAtMs()).UTC().Format(time.RFC3339), validity.Duration)
	}
	return profile, nil
}
