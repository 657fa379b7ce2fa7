package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A withdrawal applies to the authorizations before its entry, and is final: resuming a domain or registering a client again restores none.

func isWithdrawn(group *pb.AuthorizationGroup) bool {
	return group.GetWithdrawal() != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED
}

func (a *authorizations) isEntryWithdrawn(index uint64) bool {
	number, _ := a.pages.findEntry(index)
	return number != noGroup && isWithdrawn(a.Groups[number])
}

func (a *authorizations) withdrawGroups(reason pb.ClaimDenial, withdrawalIndex uint64, matches func(*pb.AuthorizationGroup) bool) {
	for _, group := range a.Groups {
		if !isWithdrawn(group) && matches(group) {
			group.Withdrawal, group.WithdrawalIndex = reason, &withdrawalIndex
		}
	}
}

func (a *authorizations) withdrawDomain(domain string, withdrawalIndex uint64) {
	a.withdrawGroups(pb.ClaimDenial_CLAIM_DENIAL_SUSPENDED, withdrawalIndex, func(group *pb.AuthorizationGroup) bool {
		return a.hasUnknownDomain(group) || group.GetDomain() == domain || slices.Contains(group.GetCandidateDomains(), domain)
	})
}

// hasUnknownDomain reports whether every suspension withdraws the group. Version 2 recorded no candidates,
// and the state of version 3 does not tell its approvals from those of version 2.
func (a *authorizations) hasUnknownDomain(group *pb.AuthorizationGroup) bool {
	return group.EscalationIndex != nil && group.GetLastIndex() < a.GetFirstFootprintIndex() && group.GetDomain() == "" && len(group.GetCandidateDomains()) == 0
}

// withdrawRevoked withdraws what rests on a client, an attestor or a reviewer that the next configuration revokes.
func (a *authorizations) withdrawRevoked(next *pb.Configuration, withdrawalIndex uint64) {
	if revoked := findRevoked(a.configuration.GetClients(), next.GetClients(), losesPermission); len(revoked) > 0 {
		a.withdrawGroups(pb.ClaimDenial_CLAIM_DENIAL_CLIENT_REVOKED, withdrawalIndex, func(group *pb.AuthorizationGroup) bool { return revoked[group.GetClient()] })
	}
	losesKey := func(before, after *pb.Attestor) bool {
		return !bytes.Equal(before.GetPublicKey(), after.GetPublicKey())
	}
	if revoked := findRevoked(a.configuration.GetAttestors(), next.GetAttestors(), losesKey); len(revoked) > 0 {
		a.withdrawGroups(pb.ClaimDenial_CLAIM_DENIAL_ATTESTOR_REVOKED, withdrawalIndex, func(group *pb.AuthorizationGroup) bool {
			return slices.ContainsFunc(group.GetAttestors(), func(name string) bool { return revoked[name] })
		})
	}
	a.withdrawReviewed(next, withdrawalIndex)
	a.configuration = next
}

// findRevoked returns the names in previous for which isRevoked holds. Its argument after is nil if next lacks the name.
func findRevoked[T interface{ GetName() string }](previous, next []T, isRevoked func(before, after T) bool) map[string]bool {
	nextByName, revoked := map[string]T{}, map[string]bool{}
	for _, member := range next {
		nextByName[member.GetName()] = member
	}
	for _, member := range previous {
		if isRevoked(member, nextByName[member.GetName()]) {
			revoked[member.GetName()] = true
		}
	}
	return revoked
}

// losesPermission reports whether a proposer loses its key, its role or any part of its scope.
func losesPermission(before, after *pb.Client) bool {
	return slices.Contains(before.GetRoles(), pb.Role_ROLE_PROPOSER) && (!slices.Contains(after.GetRoles(), pb.Role_ROLE_PROPOSER) ||
		!bytes.Equal(before.GetPublicKey(), after.GetPublicKey()) || isScopeNarrowed(before.GetResources(), after.GetResources()))
}

// isScopeNarrowed reports whether no pattern of after covers some pattern of before. An empty scope covers everything.
// It runs on the loop for every client, and a scope can have tens of thousands of patterns.
func isScopeNarrowed(before, after []string) bool {
	if len(after) == 0 || slices.Equal(before, after) {
		return false
	}
	if len(before) == 0 {
		return !slices.Contains(after, "*")
	}
	isKept, prefixes := map[string]bool{}, []string(nil)
	for _, pattern := range after {
		isKept[pattern] = true
		if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
			prefixes = append(prefixes, prefix)
		}
	}
	// If no prefix extends another, only the last one that is not above a pattern can cover it.
	slices.Sort(prefixes)
	var shortest []string
	for _, prefix := range prefixes {
		if len(shortest) == 0 || !strings.HasPrefix(prefix, shortest[len(shortest)-1]) {
			shortest = append(shortest, prefix)
		}
	}
	return slices.ContainsFunc(before, func(pattern string) bool {
		index, isFound := slices.BinarySearch(shortest, pattern)
		return !isKept[pattern] && !isFound && (index == 0 || !strings.HasPrefix(pattern, shortest[index-1]))
	})
}

// listAcceptedAttestors returns the names of the attestors whose signature can support a proposal of the domain.
func listAcceptedAttestors(log *genesis.Log, domain *genesis.Domain) []string {
	var names []string
	for _, attestor := range log.Configuration.GetAttestors() {
		if acceptsAttestor(domain, attestor.GetName()) {
			names = append(names, attestor.GetName())
		}
	}
	return names
}

// assignApprovedDomains sets the domains and attestors whose suspension or revocation withdraws the approval of the proposal.
// includesCandidates extends them, for a change that matches no single domain, to all whose policies cover its action and resource.
func assignApprovedDomains(group *pb.AuthorizationGroup, log *genesis.Log, proposal *pb.Proposal, includesCandidates bool) {
	change, err := genesis.ValidateProposal(proposal)
	if err != nil {
		return
	}
	if domain := log.MatchDomain(change); domain != nil {
		group.Domain, group.Attestors = domain.Name, listAcceptedAttestors(log, domain)
		return
	}
	for _, domain := range log.ListDomains() {
		if includesCandidates && domain.Policy.MayMatch(change) {
			group.CandidateDomains = append(group.CandidateDomains, domain.Name)
			group.Attestors = append(group.Attestors, listAcceptedAttestors(log, domain)...)
		}
	}
}

const harmfulLabelTag, validLabelTag = "harmful-key", "valid-key"

// hashLabelKey returns the key in Ledger.resolutions by which a later approval finds the label of its escalation.
func hashLabelKey(tag string, index uint64) signing.Digest {
	return signing.Hash(tag, binary.BigEndian.AppendUint64(nil, index))
}

// withdrawLabelled withdraws the commit at index, or the approval of the escalation at index.
func (l *Ledger) withdrawLabelled(index, withdrawalIndex uint64) {
	const reason = pb.ClaimDenial_CLAIM_DENIAL_LABELLED
	a := &l.authorizations
	l.resolutions.addDigest(hashLabelKey(harmfulLabelTag, index), l.timeMs)
	if l.resolutions.getCount(signing.HashResolutionKey(index)) > 0 {
		for _, group := range a.Groups {
			if group.EscalationIndex != nil && group.GetEscalationIndex() == index {
				group.Withdrawal, group.WithdrawalIndex = reason, &withdrawalIndex
			}
		}
	}
	l.withdrawEntry(reason, index, withdrawalIndex)
}

// withdrawEntry does nothing unless the entry at index is an authorization that the ledger still tracks.
func (l *Ledger) withdrawEntry(reason pb.ClaimDenial, index, withdrawalIndex uint64) {
	a := &l.authorizations
	l.closeIfFailed(index)
	if number, _ := a.pages.findEntry(index); index >= a.FloorIndex && number != noGroup {
		a.pages.setGroup(index, a.addGroup(&pb.AuthorizationGroup{LastIndex: index, Withdrawal: reason, WithdrawalIndex: &withdrawalIndex}), l.getMonotonicTimeMs())
	}
}

// mayBeHarmful reports whether the entry at index has a harmful label, or one of format version 1, whose state does not say which.
func (l *Ledger) mayBeHarmful(index uint64) bool {
	if index >= l.authorizations.FirstTrackedIndex {
		return l.resolutions.getCount(hashLabelKey(harmfulLabelTag, index)) > 0
	}
	anyLabelKey := signing.HashActionKey(&pb.Action{Body: &pb.Action_Label{Label: &pb.AuditLabel{EntryIndex: index}}})
	return l.resolutions.getCount(anyLabelKey) > 0 && l.resolutions.getCount(hashLabelKey(validLabelTag, index)) == 0
}
