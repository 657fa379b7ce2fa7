package search

import (
	"cmp"
	"slices"
	"strings"
	"unique"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// lineageSeparator is a character that no name contains.
const lineageSeparator = "\n"

// Escalation is what a list of open escalations holds about one entry. It is comparable.
type Escalation struct {
	Index  uint64
	TimeMs int64
	key    unique.Handle[groupKey]
}

type groupKey struct {
	reason                         pb.EscalationReason
	lineages, domain, client, plan string
}

// DescribeEscalation returns the Escalation of an escalated entry.
func DescribeEscalation(entry *pb.Entry) Escalation {
	decision, proposal := entry.GetDecision(), getProposal(entry)
	return Escalation{Index: entry.GetIndex(), TimeMs: entry.GetLedgerTimeMs(), key: makeGroupKey(&pb.EscalationGroup{
		Reason: decision.GetEscalationReason(), Lineages: decision.GetLineages(), Domain: decision.GetDomain(),
		Client: proposal.GetClient(), Plan: GetPlanID(proposal.GetChange()),
	})}
}

func makeGroupKey(group *pb.EscalationGroup) unique.Handle[groupKey] {
	return unique.Make(groupKey{group.GetReason(), strings.Join(group.GetLineages(), lineageSeparator), group.GetDomain(), group.GetClient(), group.GetPlan()})
}

// GetPlanID returns the member terraform.plan of the change's content, or "" unless that is a short string.
func GetPlanID(change *pb.Change) string {
	if planID, _ := verify.FindPlanID(change); len(planID) <= genesis.MaxNameLength {
		return planID
	}
	return ""
}

// GroupEscalations keeps the order of escalations within each group, and orders the groups by their first member.
func GroupEscalations(escalations []Escalation) []*pb.EscalationGroup {
	var groups []*pb.EscalationGroup
	groupsByKey := map[unique.Handle[groupKey]]*pb.EscalationGroup{}
	for _, escalation := range escalations {
		group := groupsByKey[escalation.key]
		if group == nil {
			key := escalation.key.Value()
			group = &pb.EscalationGroup{Reason: key.reason, Domain: key.domain, Client: key.client, Plan: key.plan}
			if key.lineages != "" {
				group.Lineages = strings.Split(key.lineages, lineageSeparator)
			}
			groups, groupsByKey[escalation.key] = append(groups, group), group
		}
		group.Indexes, group.TimesMs = append(group.Indexes, escalation.Index), append(group.TimesMs, escalation.TimeMs)
	}
	return groups
}

// UngroupEscalations returns the members of the groups in ascending order of index, each index once.
func UngroupEscalations(groups []*pb.EscalationGroup) []Escalation {
	var escalations []Escalation
	for _, group := range groups {
		key := makeGroupKey(group)
		for position := range min(len(group.GetIndexes()), len(group.GetTimesMs())) {
			escalations = append(escalations, Escalation{Index: group.GetIndexes()[position], TimeMs: group.GetTimesMs()[position], key: key})
		}
	}
	slices.SortFunc(escalations, CompareEscalations)
	return slices.CompactFunc(escalations, func(a, b Escalation) bool { return a.Index == b.Index })
}

// CompareEscalations orders by index.
func CompareEscalations(a, b Escalation) int { return cmp.Compare(a.Index, b.Index) }

// LimitGroups returns the longest suffix of escalations that has at most maxCount groups.
func LimitGroups(escalations []Escalation, maxCount int) []Escalation {
	keys := map[unique.Handle[groupKey]]bool{}
	for position, escalation := range slices.Backward(escalations) {
		if keys[escalation.key] = true; len(keys) > maxCount {
			return escalations[position+1:]
		}
	}
	return escalations
}
