package ledger

import (
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// noGroup is the group number of an entry that authorizes nothing.
const noGroup = 0

// authorizations holds the commits and approved resolutions of the execution window.
type authorizations struct {
	*pb.AuthorizationState
	pages authorizationPages
	// latestGroups holds the number of the group with the latest commit of each client and domain.
	latestGroups map[groupKey]int
	// configuration is the one in force after the last tracked entry.
	configuration *pb.Configuration
}

type groupKey struct{ client, domain string }

// restoreAuthorizations takes nil at genesis and for a state of format version 1. It keeps the pages.
func (l *Ledger) restoreAuthorizations(state *pb.AuthorizationState) {
	a := &l.authorizations
	a.AuthorizationState, a.configuration = state, l.log.Configuration
	if state == nil {
		// Version 1 did not record which authorizations were used, so none of them can be claimed.
		logSize := l.frontier.End()
		a.AuthorizationState = &pb.AuthorizationState{FloorIndex: logSize, FirstTrackedIndex: logSize, Groups: []*pb.AuthorizationGroup{noGroup: {}}}
	}
	a.indexGroups()
}

func (a *authorizations) indexGroups() {
	a.latestGroups = map[groupKey]int{}
	for number, group := range a.Groups {
		key := groupKey{group.GetClient(), group.GetDomain()}
		if group.EscalationIndex == nil && group.GetLastIndex() >= a.Groups[a.latestGroups[key]].GetLastIndex() {
			a.latestGroups[key] = number
		}
	}
}

// addGroup uses the lowest free slot, and returns its number.
func (a *authorizations) addGroup(group *pb.AuthorizationGroup) int {
	for number, other := range a.Groups {
		if number != noGroup && other.GetClient() == "" && !isWithdrawn(other) {
			a.Groups[number] = group
			return number
		}
	}
	a.Groups = append(a.Groups, group)
	return len(a.Groups) - 1
}

// getFirstIndexOfBlock returns the size of the log before the block that is being executed.
func (l *Ledger) getFirstIndexOfBlock() uint64 {
	return l.frontier.End() - uint64(len(l.result.Entries))
}

// trackAuthorizations adds and withdraws authorizations for the block's entries, in log order.
// It leaves the commits after the last governance entry untracked.
func (l *Ledger) trackAuthorizations() {
	if l.authorizations.FirstVersion3Height == 0 {
		l.authorizations.FirstVersion3Height = l.header.GetHeight()
	}
	if l.authorizations.FirstVersion5Index == nil {
		l.trackRefusals()
		l.upgradeConflicts()
	}
	if l.authorizations.FirstFootprintIndex == nil {
		l.authorizations.FirstFootprintIndex = new(l.getFirstIndexOfBlock())
		l.authorizations.FirstVersion4Height = l.header.GetHeight()
		l.startInheritance()
	}
	for _, appended := range l.result.Entries {
		entry := appended.Entry
		if entry.GetGovernance() == nil {
			continue
		}
		l.trackCommits(entry.GetIndex())
		switch action := entry.GetGovernance().GetAction(); {
		case action.GetResolution().GetApproved():
			pinned := l.FindConfiguration(entry.GetConfiguration().GetSequence())
			l.recordCutoff(entry.GetIndex(), pinned)
			l.trackApproval(entry, pinned)
		case action.GetEmergency() != nil:
			l.trackEmergencyHolder(entry)
		case action.GetSuspension() != nil:
			l.authorizations.withdrawDomain(action.GetSuspension().GetDomain(), entry.GetIndex())
		case action.GetChange() != nil:
			l.authorizations.withdrawRevoked(entry.GetGovernance().GetInstalled().GetConfiguration(), entry.GetIndex())
		case action.GetWithdrawal() != nil:
			l.withdrawEntry(pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN, action.GetWithdrawal().GetEntryIndex(), entry.GetIndex())
		case action.GetLabel().GetHarmful():
			l.withdrawLabelled(action.GetLabel().GetEntryIndex(), entry.GetIndex())
		case action.GetLabel() != nil && action.GetLabel().GetEntryIndex() < l.authorizations.FirstTrackedIndex:
			l.resolutions.addDigest(hashLabelKey(validLabelTag, action.GetLabel().GetEntryIndex()), l.timeMs)
		}
	}
	l.pruneAuthorizations()
	l.pruneConflicts()
	l.startCutoffs(l.getTrackedEndIndex())
}

func (l *Ledger) trackCommit(entry *pb.Entry, pinned *genesis.Log) {
	a, decision, sequence := &l.authorizations, entry.GetDecision(), entry.GetConfiguration().GetSequence()
	key := groupKey{decision.GetSignedProposal().GetProposal().GetClient(), decision.GetDomain()}
	number, hasGroup := a.latestGroups[key]
	if isOpen := hasGroup && !isWithdrawn(a.Groups[number]); !isOpen || a.Groups[number].GetConfigurationSequence() != sequence {
		if attestors := listAcceptedAttestors(pinned, pinned.FindDomain(key.domain)); !isOpen || !slices.Equal(attestors, a.Groups[number].GetAttestors()) {
			key.client = strings.Clone(key.client) // The name shares the memory of its whole attempt.
			number = a.addGroup(&pb.AuthorizationGroup{Client: key.client, Domain: key.domain, Attestors: attestors})
			a.latestGroups[key] = number
		}
	}
	a.Groups[number].ConfigurationSequence, a.Groups[number].LastIndex = sequence, entry.GetIndex()
	a.pages.setGroup(entry.GetIndex(), number, l.getMonotonicTimeMs())
}

func (l *Ledger) trackApproval(entry *pb.Entry, pinned *genesis.Log) {
	record, index := entry.GetGovernance(), entry.GetIndex()
	resolution := record.GetAction().GetResolution()
	group := &pb.AuthorizationGroup{Client: resolution.GetProposal().GetClient(), LastIndex: index, EscalationIndex: new(resolution.GetEscalationIndex())}
	assignReviewers(group, record)
	assignApprovedDomains(group, pinned, resolution.GetProposal())
	l.authorizations.pages.setGroup(index, l.authorizations.addGroup(group), l.getMonotonicTimeMs())
	if l.mayBeHarmful(resolution.GetEscalationIndex()) {
		group.Withdrawal = pb.ClaimDenial_CLAIM_DENIAL_LABELLED
	}
}

// pruneAuthorizations drops the pages whose execution windows have passed on the steady clock.
// FloorIndex never decreases, so no error of the clocks can make a claimed authorization claimable again.
func (l *Ledger) pruneAuthorizations() {
	a := &l.authorizations
	previousFloor := a.FloorIndex
	for len(a.pages) > 0 && l.getMonotonicTimeMs() > l.getPageExpiryMs(a.pages[0]) {
		a.FloorIndex = min(a.pages[0].getEndIndex(), l.getTrackedEndIndex())
		a.retainHolders(a.pages[0])
		a.pages = slices.Delete(a.pages, 0, 1)
	}
	if a.FloorIndex == previousFloor {
		return
	}
	a.Cutoffs = slices.DeleteFunc(a.Cutoffs, func(cutoff *pb.AuthorizationCutoff) bool { return cutoff.GetEndIndex() <= a.FloorIndex })
	for number, group := range a.Groups {
		if number != noGroup && group.GetLastIndex() < a.FloorIndex {
			group.Reset()
		}
	}
	a.indexGroups()
}

func (l *Ledger) getPageExpiryMs(page *authorizationPage) int64 {
	return max(page.records.usedAtMs+l.log.Parameters.GetExecutionWindowMs(), page.records.retainedUntilMs)
}
