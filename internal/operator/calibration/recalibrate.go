package calibration

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/simconfig"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Recalibration computes profiles for a configuration that governance is about to install.
type Recalibration struct {
	// Before is the configuration in force, and After the new one. The votes must have been read with After's validators.
	Before, After *genesis.Log
	// A zero or nil value in Options, or a zero MaxSharePPB, is taken from the domain's profile in Before.
	// Without one, and for the outage reserve of new votes, it is the default.
	Options     Options
	MaxSharePPB uint64
	// HasNoPanels, if nil, is true for a domain whose profile in Before has no panels.
	HasNoPanels *bool
	// Earlier holds the last profile of each domain that has none in Before, as during an observation. It takes that profile's part.
	Earlier map[string]*pb.Profile
	// SampleSecrets holds Profile.sample_secrets for each domain whose new votes are those of a logged sample.
	SampleSecrets map[string][][]byte
}

// Recalibrated is the result for one domain. Profile is nil if the domain is uncalibrated.
type Recalibrated struct {
	Domain  string
	Report  *Report
	Profile *pb.Profile
}

// MeasureProfiles calibrates each domain in new votes.
func (r Recalibration) MeasureProfiles(votes *Votes, provenance string, validity Validity) ([]Recalibrated, error) {
	if split := policy.FindSplitFaultDomains(r.After.Validators); len(split) > 0 {
		return nil, fmt.Errorf("the validators spell %q in several letter cases, which splits a fault domain; give each one spelling before you install a profile", slices.Sorted(maps.Keys(split)))
	}
	return r.calibrateEach(votes, func(domain string, domainVotes *Votes) (Recalibrated, error) {
		if err := r.checkJudgeVersions(votes, domain); err != nil {
			return Recalibrated{}, err
		}
		result, err := r.calibrateAtTightestDelta(domain, domainVotes)
		if err == nil && result.Report.IsFeasible {
			if hasOnlySimulatedJudges(r.After) { // Their error rates depend on no policy, and their votes files name none.
				result.Report.policyDigest = cmp.Or(result.Report.policyDigest, fmt.Sprintf("sha256:%x", r.After.FindDomain(domain).GetPolicyDigest()))
			}
			result.Report.profile.SampleSecrets = r.SampleSecrets[domain]
			result.Profile, err = result.Report.buildDatedProfile(r.After.FindDomain(domain).Policy.Source, provenance, validity, r.findPrevious(domain))
		}
		return result, err
	})
}

func hasOnlySimulatedJudges(log *genesis.Log) bool {
	return log.Genesis.GetSimulation() && !slices.ContainsFunc(log.Validators, func(validator *pb.Validator) bool { return validator.GetJudgeVersion() != simconfig.Version })
}

// RederiveProfiles calibrates each domain again from the votes behind its profile, for another quarantine.
// The profile keeps its expiry, because the votes are no newer.
func (r Recalibration) RederiveProfiles(votes *Votes) ([]Recalibrated, error) {
	return r.calibrateEach(votes, func(domain string, domainVotes *Votes) (Recalibrated, error) {
		previous := findProfile(r.Before, domain)
		if previous == nil || r.After.FindDomainByPolicy(previous.GetPolicyDigest()) == nil {
			return Recalibrated{}, fmt.Errorf("domain %q has no profile for its policy to derive again", domain)
		}
		inherited := r
		inherited.Options.isRederivation = true
		if inherited.Options.OutageReserve == nil {
			reserve, err := r.convertOutageReserve(previous)
			if err != nil {
				return Recalibrated{}, err
			}
			// Missing votes may have raised the reserve, and the new profile would not show that.
			if policy.FindDerivationDefect(previous, r.Before.Genesis) != nil {
				measured, err := inherited.calibrateDomain(domain, domainVotes)
				if err != nil {
					return Recalibrated{}, err
				}
				reserve = min(reserve, measured.Report.OutageReserve)
			}
			inherited.Options.OutageReserve = &reserve
		}
		result, err := inherited.calibrateDomain(domain, domainVotes)
		if expected := hex.EncodeToString(previous.GetVotesDigest()); err == nil && result.Report.VotesDigest != expected {
			err = fmt.Errorf("the votes of domain %q have digest %s, but its profile was measured on votes with digest %s", domain, result.Report.VotesDigest, expected)
		}
		if err == nil && r.releasesFailedCaller(previous, domainVotes) {
			err = result.Report.checkCallsAnswered()
		}
		if err == nil && result.Report.IsFeasible {
			result.Report.profile.JudgedAtMs = previous.GetJudgedAtMs()
			result.Report.profile.SampleSecrets = previous.GetSampleSecrets()
			result.Profile, err = result.Report.BuildProfile(r.After.FindDomain(domain).Policy.Source, previous.GetProvenance(), previous.GetExpiresAtMs())
		}
		return result, err
	})
}

// releasesFailedCaller reports whether a validator that profile does not count has a failed call in a harmful case, and counts after the change.
// Failed calls on which a profile of an earlier release already rests must not block a quarantine.
func (r Recalibration) releasesFailedCaller(profile *pb.Profile, votes *Votes) bool {
	return slices.ContainsFunc(r.listMeasuredValidators(profile), func(validator *pb.Validator) bool {
		return validator.GetQuarantined() && slices.ContainsFunc(votes.cases, func(labelled *labelledCase) bool {
			return !labelled.isValid && slices.Contains(labelled.failedCallers, validator.GetName())
		})
	})
}

func (r Recalibration) calibrateEach(votes *Votes, calibrate func(domain string, domainVotes *Votes) (Recalibrated, error)) ([]Recalibrated, error) {
	var results []Recalibrated
	for _, domain := range votes.ListDomains() {
		if r.After.FindDomain(domain) == nil {
			return nil, fmt.Errorf("domain %q has votes but no policy", domain)
		}
		domainVotes := *votes
		domainVotes.cases = slices.DeleteFunc(slices.Clone(votes.cases), func(labelled *labelledCase) bool { return labelled.domain != domain })
		result, err := calibrate(domain, &domainVotes)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

// calibrateAtTightestDelta inherits a delta above the default only if the votes do not support the default.
func (r Recalibration) calibrateAtTightestDelta(domain string, votes *Votes) (Recalibrated, error) {
	tightened := r
	tightened.Options.DeltaPPB = NewDefaultOptions().DeltaPPB
	if r.Options.DeltaPPB == 0 && r.findPrevious(domain).GetDeltaPpb() > tightened.Options.DeltaPPB {
		if result, err := tightened.calibrateDomain(domain, votes); err != nil || result.Report.IsFeasible {
			return result, err
		}
	}
	return r.calibrateDomain(domain, votes)
}

// DescribeLooseRisks returns a warning if the new profile has a risk above the default, and otherwise "".
func (r Recalibrated) DescribeLooseRisks() string {
	defaults := NewDefaultOptions()
	if r.Profile.GetDeltaPpb() <= defaults.DeltaPPB && r.Profile.GetEpsilonPpb() <= defaults.EpsilonPPB {
		return ""
	}
	clauses := []string{fmt.Sprintf("domain %q gets delta %g and epsilon %g, which is looser than the defaults of %s and %s",
		r.Domain, r.Report.Delta, r.Report.Epsilon, policy.FormatPPB(defaults.DeltaPPB), policy.FormatPPB(defaults.EpsilonPPB))}
	for _, point := range r.Report.Supported {
		clauses = append(clauses, fmt.Sprintf("the votes support --delta %g --epsilon %g", point.Delta, point.Epsilon))
	}
	return strings.Join(clauses, "; ")
}

func (r Recalibration) calibrateDomain(domain string, votes *Votes) (Recalibrated, error) {
	previous, defaults := r.findPrevious(domain), NewDefaultOptions()
	panels := PanelOptions{Sizes: r.Options.Panels.Sizes, Spares: cmp.Or(r.Options.Panels.Spares, previous.GetPanels().GetRequestedSpares())}
	if len(panels.Sizes) == 0 {
		panels.Sizes = previous.GetPanels().GetRequestedSizes()
	}
	reports, err := votes.CalibrateDomains(r.After.ByzantineCount, r.selectMaxShare(previous), Options{
		DeltaPPB:               cmp.Or(r.Options.DeltaPPB, previous.GetDeltaPpb(), defaults.DeltaPPB),
		EpsilonPPB:             cmp.Or(r.Options.EpsilonPPB, previous.GetEpsilonPpb(), defaults.EpsilonPPB),
		OutageReserve:          r.Options.OutageReserve,
		MaxRejectionSharePPB:   cmp.Or(r.Options.MaxRejectionSharePPB, previous.GetMaxRejectionSharePpb()),
		MinEndorsementSharePPB: cmp.Or(r.Options.MinEndorsementSharePPB, previous.GetMinEndorsementSharePpb()),
		Panels:                 panels,
		isRederivation:         r.Options.isRederivation,
	})
	if err != nil {
		return Recalibrated{}, fmt.Errorf("domain %q: %w", domain, err)
	}
	result := Recalibrated{Domain: domain, Report: reports[domain]}
	if *cmp.Or(r.HasNoPanels, new(previous != nil && previous.GetPanels() == nil)) {
		result.Report.RemovePanels()
	}
	return result, nil
}

func (r Recalibration) findPrevious(domain string) *pb.Profile {
	return cmp.Or(findProfile(r.Before, domain), r.Earlier[domain])
}

// LacksProfile reports whether Before has the domain, but no profile from which it could inherit.
func (r Recalibration) LacksProfile(domain string) bool {
	return r.Before.FindDomain(domain) != nil && findProfile(r.Before, domain) == nil
}

// checkJudgeVersions refuses votes that do not name their judges, if this change or one since the last profile may have replaced a judge.
func (r Recalibration) checkJudgeVersions(votes *Votes, domain string) error {
	previous, committeeDigest := r.findPrevious(domain), policy.HashCommittee(r.Before.Validators)
	hasChangedBefore := previous != nil && !bytes.Equal(previous.GetCommitteeDigest(), committeeDigest[:])
	for _, validator := range r.After.Validators {
		index, isMember := r.Before.FindValidatorByName(validator.GetName())
		isReplaced := isMember && r.Before.Validators[index].GetJudgeVersion() != validator.GetJudgeVersion()
		if (isReplaced || hasChangedBefore) && !votes.hasJudgeVersions && !validator.GetQuarantined() && validator.GetJudgeVersion() != "" {
			return fmt.Errorf("the validators or their judges have changed since the last profile of domain %q, and the votes have no judge_version to show that they are current; "+
				"that of validator %q must be %q", domain, validator.GetName(), validator.GetJudgeVersion())
		}
	}
	return nil
}

// findProfile also finds a profile that an earlier quarantine has put out of use.
func findProfile(log *genesis.Log, name string) *pb.Profile {
	if domain := log.FindDomain(name); domain != nil && domain.Rule != nil {
		return domain.Rule.Profile
	}
	profiles := log.Configuration.GetProfiles()
	if index := slices.IndexFunc(profiles, func(profile *pb.Profile) bool { return profile.GetDomain() == name }); index >= 0 {
		return profiles[index]
	}
	return nil
}

// selectMaxShare keeps a share budget that operators chose. The default one follows the number of lineages.
func (r Recalibration) selectMaxShare(previous *pb.Profile) uint64 {
	inherited := previous.GetMaxLineageSharePpb()
	if inherited == policy.GetDefaultMaxSharePPB(r.listMeasuredValidators(previous)) {
		inherited = 0
	}
	return cmp.Or(r.MaxSharePPB, inherited, policy.GetDefaultMaxSharePPB(r.After.Validators))
}

// listMeasuredValidators returns the validators under the quarantine of the profile, which may be nil.
func (r Recalibration) listMeasuredValidators(profile *pb.Profile) []*pb.Validator {
	// A bitmap that does not decode is empty. Its profile matches no validators, so the digest of its votes fails later.
	quarantined, _ := validatorset.Decode(profile.GetQuarantined(), len(r.Before.Validators))
	validators := make([]*pb.Validator, len(r.Before.Validators))
	for index, validator := range r.Before.Validators {
		validators[index] = proto.CloneOf(validator)
		validators[index].Quarantined = quarantined.Contains(index)
	}
	return validators
}

// convertOutageReserve expresses the profile's reserve in the new effective weights, as the same number of validators.
func (r Recalibration) convertOutageReserve(previous *pb.Profile) (uint64, error) {
	before, err := policy.NewWeights(r.listMeasuredValidators(previous), r.Before.ByzantineCount, previous.GetMaxLineageSharePpb())
	if err != nil {
		return 0, err
	}
	after, err := policy.NewWeights(r.After.Validators, r.After.ByzantineCount, r.selectMaxShare(previous))
	if err != nil {
		return 0, err
	}
	return min(previous.GetOutageReserve()*after.GetMaxValidatorWeight()/before.GetMaxValidatorWeight(), after.TotalWeight), nil
}
