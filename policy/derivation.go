package policy

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// DerivationVersion is the Profile.derivation_version of new profiles. In version 1, a missing vote counts as an
// endorsement under both labels, and a sample keeps its near-duplicates.
//
// Validators see only a profile's histograms, and not how votes became them. A fix of that method therefore gets a new
// version, and the next protocol version stops listing the faulty one.
const DerivationVersion = 1

// ErrMayCountMissingVotes is the result of FindDerivationDefect for some profiles of releases 0.1 to 0.4.
var ErrMayCountMissingVotes = errors.New(
	"its profile is of an earlier release, and a failed call of a judge may have lowered its threshold")

// FindDerivationDefect returns why blocks from version 6 on commit nothing under a profile in the log of genesis, or nil.
func FindDerivationDefect(profile *pb.Profile, genesis *pb.Genesis) error {
	if profile.GetDerivationVersion() != 0 {
		return CheckDerivationVersion(profile)
	}
	if mayCountMissingVotes(profile, genesis) {
		return ErrMayCountMissingVotes
	}
	return nil
}

// CheckDerivationVersion returns an error unless the profile states a listed derivation, as each new one must.
func CheckDerivationVersion(profile *pb.Profile) error {
	if version := profile.GetDerivationVersion(); version != DerivationVersion {
		return fmt.Errorf("its profile has derivation_version %d, expected %d", version, DerivationVersion)
	}
	return nil
}

// mayCountMissingVotes reports whether a release before 0.5 derived a profile without derivation_version from valid
// cases that not every judge endorsed. It took a missing vote for a judge's error, which can lower the threshold and
// raise the rejection budgets. A successor log can have inherited a profile of version 1.
func mayCountMissingVotes(profile *pb.Profile, genesis *pb.Genesis) bool {
	hasRemainder := func(lineage *pb.LineageProfile) bool { return lineage.GetUnusableRemainder() != nil }
	mayHaveVersion1 := genesis.GetConfiguration().GetProtocolVersion() == 0 || genesis.GetPredecessor() != nil
	isEarlier := mayHaveVersion1 && profile.GetJudgedAtMs() == 0 || slices.ContainsFunc(profile.GetLineages(), hasRemainder)
	return isEarlier && FindTailWeight(profile.GetUnusableVotes(), 0) > 0
}
