package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ErrTeamCanOnlyDeny rejects a team's approval for an earlier entry, so that no retry can succeed.
var ErrTeamCanOnlyDeny = errors.New("a team can only deny escalation")

// hashDenial returns the key in l.resolutions that stands for the operators' denial of the change's action on one spelling of its resource.
// The ledger cannot tell a reworded content from another change.
func hashDenial(change *pb.Change, resourceKey conflictKey) signing.Digest {
	return signing.Hash("denied-change", []byte(change.GetAction()), resourceKey[:])
}

// listDenialKeys returns the keys under which a denial of change is recorded, and those under which an approval of it meets one.
// The ledger has no names, so a resource with a wildcard, denied or approved, stands for the whole directory that precedes the wildcard.
func listDenialKeys(change *pb.Change, r *rules.Rules) (recorded, searched []signing.Digest) {
	recordedKeys, searchedKeys := listResourceKeys(change.GetResource(), r)
	for _, key := range recordedKeys {
		recorded = append(recorded, hashDenial(change, key))
	}
	for _, key := range searchedKeys {
		searched = append(searched, hashDenial(change, key))
	}
	hashDirectory := func(directory string) signing.Digest {
		return signing.Hash("denied-directory", []byte(change.GetAction()), []byte(directory))
	}
	hashWildcard := func(directory string) signing.Digest {
		return signing.Hash("denied-wildcard", []byte(change.GetAction()), []byte(directory))
	}
	name := bundle.ListSpellings(change.GetResource()).Normalized
	for _, directory := range bundle.AppendAncestors([]string{"", name}, name) {
		recorded, searched = append(recorded, hashDirectory(directory)), append(searched, hashWildcard(directory))
	}
	if offset := strings.IndexAny(name, bundle.Wildcards); offset >= 0 {
		directory := name[:max(strings.LastIndexByte(name[:offset], '/'), 0)]
		recorded, searched = append(recorded, hashWildcard(directory)), append(searched, hashDirectory(directory))
	}
	return recorded, searched
}

// recordOperatorDenial keeps the teams from approving the same action on the same resource for governance.ResolutionWindowMs.
func (l *Ledger) recordOperatorDenial(signed *pb.SignedAction) {
	resolution := signed.GetAction().GetResolution()
	if resolution == nil || resolution.GetApproved() || resolution.GetTeam() != "" || !l.getRules().RequiresEligibleApprovals {
		return
	}
	recorded, _ := listDenialKeys(resolution.GetProposal().GetChange(), l.getRules())
	for _, key := range recorded {
		l.resolutions.addDigest(key, l.getAnswerTimeMs(signed))
	}
}

func (l *Ledger) hasOperatorDenial(change *pb.Change) bool {
	_, searched := listDenialKeys(change, l.getRules())
	return slices.ContainsFunc(searched, func(key signing.Digest) bool { return l.resolutions.getCount(key) > 0 })
}

// hashAttestorLoss returns the key in l.resolutions that stands for the loss of an attestor of the domain in the configuration with this sequence.
func hashAttestorLoss(domain string, sequence uint64) signing.Digest {
	return signing.Hash("attestor-loss", []byte(domain), binary.BigEndian.AppendUint64(nil, sequence))
}

// hashUpgradeSequence returns the key in l.resolutions that marks the configuration in force at the upgrade to version 5.
// The ledger does not know which attestors it or an earlier one has revoked.
func hashUpgradeSequence(sequence uint64) signing.Digest {
	return signing.Hash("upgrade-sequence", binary.BigEndian.AppendUint64(nil, sequence))
}

// markUpgradeSequence precedes the actions of a block, which may change the configuration.
func (l *Ledger) markUpgradeSequence() {
	if l.getRules().RequiresEligibleApprovals && l.authorizations.FirstVersion5Index == nil && l.log.Sequence > 0 {
		l.resolutions.addDigest(hashUpgradeSequence(l.log.Sequence), l.timeMs)
	}
}

// recordAttestorLosses keeps the teams from approving the earlier escalations whose evidence a key that next revokes may have signed.
func (l *Ledger) recordAttestorLosses(next *genesis.Log) {
	for _, domain := range l.log.ListDomains() {
		if l.getRules().RequiresEligibleApprovals && losesAttestor(domain, l.log, next) {
			l.resolutions.addDigest(hashAttestorLoss(domain.Name, next.Sequence), l.timeMs)
		}
	}
}

// checkTeamResolution returns nil for any other action.
func (l *Ledger) checkTeamResolution(signed *pb.SignedAction) error {
	resolution, escalation := signed.GetAction().GetResolution(), signed.GetReceipt().GetEntry()
	if resolution.GetTeam() != "" && resolution.GetApproved() {
		if l.hasOperatorDenial(resolution.GetProposal().GetChange()) {
			return fmt.Errorf("%w %d: the operators have denied the same action on this resource", ErrTeamCanOnlyDeny, resolution.GetEscalationIndex())
		}
		for sequence := escalation.GetConfiguration().GetSequence() + 1; sequence <= l.log.Sequence; sequence++ {
			if l.resolutions.getCount(hashAttestorLoss(escalation.GetDecision().GetDomain(), sequence)) > 0 {
				return fmt.Errorf("%w %d: configuration %d has revoked the key of an attestor of its policy", ErrTeamCanOnlyDeny, resolution.GetEscalationIndex(), sequence)
			}
			if l.resolutions.getCount(hashUpgradeSequence(sequence)) > 0 {
				return fmt.Errorf("%w %d: its configuration ended before the upgrade to release 0.5, and an attestor's key may have been revoked; "+
					"the operators can approve it, or its client can submit it again", ErrTeamCanOnlyDeny, resolution.GetEscalationIndex())
			}
		}
	}
	return l.GetGovernance().CheckEligibility(signed)
}

// markOmission gives an escalation with votes the reason that keeps teams from approving it, if its evidence omits a cited item.
func (l *Ledger) markOmission(p *proposal, result policy.Result) policy.Result {
	switch result.Reason {
	case pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED,
		pb.EscalationReason_ESCALATION_REASON_REVOKED, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT:
	default:
		if l.getRules().RequiresEligibleApprovals && p.needsVotes() && !p.isCanary && l.omitsCitedItem(p) {
			return policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED}
		}
	}
	return result
}

// assignReviewers records in the group of an approval which reviewers signed it, if any did.
func assignReviewers(group *pb.AuthorizationGroup, record *pb.Governance) {
	if group.Team = record.GetAction().GetResolution().GetTeam(); group.Team == "" {
		return
	}
	for _, signature := range record.GetSignatures() {
		group.Reviewers = append(group.Reviewers, signature.GetOperator())
	}
}

// withdrawReviewed withdraws a team's approval if next revokes the team, narrows its scope,
// requires more signatures than the approval has, or removes the key of a signer.
func (a *authorizations) withdrawReviewed(next *pb.Configuration, withdrawalIndex uint64) {
	previousTeams, nextTeams := indexTeams(a.configuration), indexTeams(next)
	narrowed := findRevoked(a.configuration.GetReviewerTeams(), next.GetReviewerTeams(), func(before, after *pb.ReviewerTeam) bool {
		return after == nil || isScopeNarrowed(before.GetResources(), after.GetResources())
	})
	a.withdrawGroups(pb.ClaimDenial_CLAIM_DENIAL_REVIEWER_REVOKED, withdrawalIndex, func(group *pb.AuthorizationGroup) bool {
		before, after := previousTeams[group.GetTeam()], nextTeams[group.GetTeam()]
		losesKey := func(name string) bool {
			return !bytes.Equal(findReviewerKey(before, name), findReviewerKey(after, name))
		}
		return narrowed[group.GetTeam()] || int(after.GetThreshold()) > len(group.GetReviewers()) || slices.ContainsFunc(group.GetReviewers(), losesKey)
	})
}

func indexTeams(configuration *pb.Configuration) map[string]*pb.ReviewerTeam {
	teams := map[string]*pb.ReviewerTeam{}
	for _, team := range configuration.GetReviewerTeams() {
		teams[team.GetName()] = team
	}
	return teams
}

func findReviewerKey(team *pb.ReviewerTeam, name string) []byte {
	for _, reviewer := range team.GetReviewers() {
		if reviewer.GetName() == name {
			return reviewer.GetPublicKey()
		}
	}
	return nil
}
