package calibration

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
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
}

// Recalibrated is the result for one domain. Profile is nil if the domain is uncalibrated.
type Recalibrated struct {
	Domain  string
	Report  *Report
	Profile *pb.Profile
}

// MeasureProfiles calibrates each domain in new votes.
func (r Recalibration) MeasureProfiles(votes *Votes, provenance string, expiresAtMs int64) ([]Recalibrated, error) {
	return r.calibrateEach(votes, func(domain string, domainVotes *Votes) (Recalibrated, error) {
		return r.calibrateDomain(domain, domainVotes, provenance, expiresAtMs)
	})
}

// RederiveProfiles calibrates each domain again from the votes behind its profile, for another quarantine.
// The profile keeps its expiry, because the votes are no newer.
func (r Recalibration) RederiveProfiles(votes *Votes) ([]Recalibrated, error) {
	return r.calibrateEach(votes, func(domain string, domainVotes *Votes) (Recalibrated, error) {
		previous := r.findPreviousProfile(domain)
		if previous == nil || r.After.FindDomainByPolicy(previous.GetPolicyDigest()) == nil {
			return Recalibrated{}, fmt.Errorf("domain %q has no profile for its policy to derive again", domain)
		}
		inherited := r
		if inherited.Options.OutageReserve == nil {
			reserve, err := r.convertOutageReserve(previous)
			if err != nil {
				return Recalibrated{}, err
			}
			inherited.Options.OutageReserve = &reserve
		}
		result, err := inherited.calibrateDomain(domain, domainVotes, previous.GetProvenance(), previous.GetExpiresAtMs())
		if expected := hex.EncodeToString(previous.GetVotesDigest()); err == nil && result.Report.VotesDigest != expected {
			err = fmt.Errorf("the votes of domain %q have digest %s, but its profile was measured on votes with digest %s", domain, result.Report.VotesDigest, expected)
		}
		return result, err
	})
}

func (r Recalibration) calibrateEach(votes *Votes, calibrate func(domain string, domainVotes *Votes) (Recalibrated, error)) ([]Recalibrated, error) {
	var results []Recalibrated
	for _, domain := range slices.Sorted(maps.Keys(votes.policyDigests)) {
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

func (r Recalibration) calibrateDomain(domain string, votes *Votes, provenance string, expiresAtMs int64) (Recalibrated, error) {
	previous, defaults := r.findPreviousProfile(domain), NewDefaultOptions()
	reports, err := votes.CalibrateDomains(r.After.ByzantineCount, r.selectMaxShare(previous), Options{
		DeltaPPB:             cmp.Or(r.Options.DeltaPPB, previous.GetDeltaPpb(), defaults.DeltaPPB),
		EpsilonPPB:           cmp.Or(r.Options.EpsilonPPB, previous.GetEpsilonPpb(), defaults.EpsilonPPB),
		OutageReserve:        r.Options.OutageReserve,
		MaxRejectionSharePPB: cmp.Or(r.Options.MaxRejectionSharePPB, previous.GetMaxRejectionSharePpb()),
	})
	if err != nil {
		return Recalibrated{}, fmt.Errorf("domain %q: %w", domain, err)
	}
	result := Recalibrated{Domain: domain, Report: reports[domain]}
	if *cmp.Or(r.HasNoPanels, new(previous != nil && previous.GetPanels() == nil)) {
		result.Report.RemovePanels()
	}
	if result.Report.IsFeasible {
		result.Profile, err = result.Report.BuildProfile(r.After.FindDomain(domain).Policy.Source, provenance, expiresAtMs)
	}
	return result, err
}

// findPreviousProfile also finds a profile that an earlier quarantine has put out of use.
func (r Recalibration) findPreviousProfile(name string) *pb.Profile {
	if domain := r.Before.FindDomain(name); domain != nil && domain.Rule != nil {
		return domain.Rule.Profile
	}
	profiles := r.Before.Configuration.GetProfiles()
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
