// Package policy implements the commit rule: effective weights, the budgets and threshold that follow from
// a calibration profile, and the evaluation of a tally. Its results are identical on every platform.
// docs/reference/commit-rule.md is the specification.
package policy

import (
	"bytes"
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Version is the version of the commit rule, and so of every new profile and entry.
const Version = 2

// ErrCommitteeMismatch means that a profile was measured on other validators or judge versions, or under another quarantine.
var ErrCommitteeMismatch = errors.New("profile was measured on a different committee")

// Rule is the commit rule of one domain. It is immutable.
type Rule struct {
	*Weights
	Profile *pb.Profile
	Digest  signing.Digest
	// Threshold is q.
	Threshold uint64
	// Panels is empty if all validators judge every proposal.
	Panels []*Panel
	// committee has all validators as its only stage.
	committee *Panel
	// stated, requiredMinimums and defect are set only in the result of EnforceBudgets.
	stated           *Rule
	requiredMinimums []uint64
	defect           error
}

// AssembleRule returns the rule without panels and zone stages that the profile states. Unlike NewRule, it verifies nothing.
func AssembleRule(profile *pb.Profile, weights *Weights) *Rule {
	rule := &Rule{Weights: weights, Profile: profile, Digest: signing.HashProfile(profile), Threshold: profile.GetThreshold()}
	stage := rule.buildStage(validatorset.NewRange(len(weights.effective)), rule.Threshold)
	rule.committee = &Panel{Stage: stage, Stages: []*Stage{stage}, commitStages: []*Stage{stage}}
	return rule
}

// NewRule derives the threshold and the lineage budgets from the profile's histograms. It returns an error
// if the profile states another threshold, a looser lineage budget, a lower minimum or stages that are not safe.
func NewRule(profile *pb.Profile, validators []*pb.Validator, byzantineCount int) (*Rule, error) {
	if profile.GetVersion() != Version && profile.GetVersion() != Version1 {
		return nil, fmt.Errorf("profile has version %d, expected %d or %d", profile.GetVersion(), Version1, Version)
	}
	if !MatchesCommittee(profile, validators) {
		return nil, ErrCommitteeMismatch
	}
	weights, err := NewWeights(validators, byzantineCount, profile.GetMaxLineageSharePpb())
	if err != nil {
		return nil, err
	}
	budgets, err := DeriveBudgets(profile, weights)
	if err != nil {
		return nil, err
	}
	if !budgets.WrongEndorsements.IsSupported || !budgets.UnusableVotes.IsSupported {
		return nil, fmt.Errorf("%d harmful and %d valid cases are too few for delta %s and epsilon %s",
			budgets.HarmfulCases, budgets.ValidCases, FormatPPB(profile.GetDeltaPpb()), FormatPPB(profile.GetEpsilonPpb()))
	}
	if !budgets.IsFeasible() {
		return nil, fmt.Errorf("no threshold is feasible: safety requires at least %d and liveness at most %d",
			budgets.MinThreshold, budgets.MaxThreshold)
	}
	if profile.GetThreshold() != budgets.MaxThreshold {
		return nil, fmt.Errorf("profile states threshold %d, but its histograms give %d", profile.GetThreshold(), budgets.MaxThreshold)
	}
	for index, stated := range profile.GetLineages() {
		rejections, abstentions := budgets.Lineages[index].WrongRejections.Weight, budgets.Lineages[index].Abstentions.Weight
		if stated.GetRejectionBudget() > rejections || stated.GetAbstentionBudget() > abstentions {
			return nil, fmt.Errorf("lineage %q states rejection budget %d and abstention budget %d, but its histograms allow at most %d and %d",
				stated.GetLineage(), stated.GetRejectionBudget(), stated.GetAbstentionBudget(), rejections, abstentions)
		}
		lowest, highest := budgets.Lineages[index].Minimum, weights.GetMaxMinimum(weights.Lineages[index].Members)
		if profile.GetVersion() == Version1 {
			lowest, highest = 0, 0
		}
		if stated.GetMinimum() < lowest || stated.GetMinimum() > highest {
			return nil, fmt.Errorf("lineage %q states minimum %d, expected %d to %d", stated.GetLineage(), stated.GetMinimum(), lowest, highest)
		}
	}
	rule := AssembleRule(profile, weights)
	if profile.GetZoneStages() != nil {
		if err := rule.deriveZoneStages(profile.GetZoneStages(), budgets.HarmfulCases); err != nil {
			return nil, err
		}
	}
	if profile.GetPanels() != nil {
		if rule.Panels, err = rule.DerivePanels(profile.GetPanels(), budgets.HarmfulCases); err != nil {
			return nil, err
		}
	}
	return rule, nil
}

// MatchesCommittee reports whether the profile was measured on these validators, without the quarantined ones.
func MatchesCommittee(profile *pb.Profile, validators []*pb.Validator) bool {
	digest := HashCommittee(validators)
	return bytes.Equal(profile.GetCommitteeDigest(), digest[:]) && bytes.Equal(profile.GetQuarantined(), FindQuarantined(validators).Encode())
}

// IsInForce reports whether the profile decides new proposals at the given ledger time. One of version 1 never does.
func (r *Rule) IsInForce(ledgerTimeMs int64) bool { return r.IsInForceFor(Version, ledgerTimeMs) }

// IsInForceFor reports whether the profile decides an entry with the given version and ledger time.
func (r *Rule) IsInForceFor(entryVersion uint32, ledgerTimeMs int64) bool {
	return r.Profile.GetVersion() == entryVersion && ledgerTimeMs < r.Profile.GetExpiresAtMs()
}
