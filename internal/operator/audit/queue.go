package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// EscalationGroup is one line of 'declog escalations list --groups --json'.
type EscalationGroup struct {
	// GroupIndex is the index of the latest member.
	GroupIndex uint64   `json:"group"`
	Reason     string   `json:"escalation_reason"`
	Lineages   []string `json:"lineages,omitempty"`
	Domain     string   `json:"domain"`
	Client     string   `json:"client"`
	Plan       string   `json:"plan"`
	OldestTime string   `json:"oldest_time"`
	Indexes    []uint64 `json:"indexes"`
}

// Queue holds open escalations.
type Queue struct {
	// Groups is in the order of their oldest members.
	Groups []EscalationGroup `json:"groups"`
	// Gap is empty unless open escalations may be missing.
	Gap string `json:"gap,omitempty"`

	filter EscalationFilter
}

// FetchQueue returns the open escalations that filter selects. Only FetchEntries applies its ResourcePrefix.
func FetchQueue(ctx context.Context, cluster *client.Client, filter EscalationFilter) (*Queue, error) {
	listed, err := cluster.ListEscalations(ctx)
	if err != nil {
		return nil, err
	}
	queue := &Queue{Groups: []EscalationGroup{}, filter: filter}
	if index := listed.GetFirstIndex(); index > 0 {
		queue.Gap = fmt.Sprintf("the validators' index omits the entries below %d, so open escalations may be missing; 'declog escalations list --from 0' reads the log instead", index)
	}
	groups := listed.GetGroups()
	if filter.GroupIndex != nil {
		if groups, err = selectGroup(ctx, cluster, groups, *filter.GroupIndex); err != nil {
			return nil, err
		}
	}
	for _, group := range groups {
		indexes := group.GetIndexes()
		if filter.GroupIndex != nil {
			memberCount, _ := slices.BinarySearch(indexes, *filter.GroupIndex+1)
			indexes = indexes[:memberCount]
		}
		if len(indexes) > 0 && filter.matchesGroup(group) {
			queue.Groups = append(queue.Groups, EscalationGroup{
				GroupIndex: indexes[len(indexes)-1], Reason: FormatEnum(group.GetReason()), Lineages: group.GetLineages(), Domain: group.GetDomain(),
				Client: group.GetClient(), Plan: group.GetPlan(), OldestTime: time.UnixMilli(group.GetTimesMs()[0]).UTC().Format(time.RFC3339), Indexes: indexes,
			})
		}
	}
	return queue, nil
}

// selectGroup returns the group of the escalation at index, which may be resolved, unless that group has no open member.
func selectGroup(ctx context.Context, cluster *client.Client, groups []*pb.EscalationGroup, index uint64) ([]*pb.EscalationGroup, error) {
	for _, group := range groups {
		if slices.Contains(group.GetIndexes(), index) {
			return []*pb.EscalationGroup{group}, nil
		}
	}
	escalation, err := cluster.GetByIndex(ctx, index)
	if err != nil {
		return nil, fmt.Errorf("group %d: %w", index, err)
	} else if escalation.Outcome != pb.Outcome_OUTCOME_ESCALATED {
		return nil, fmt.Errorf("entry %d is no escalation, so it names no group", index)
	}
	key := search.GroupEscalations([]search.Escalation{search.DescribeEscalation(escalation.Entry)})[0]
	return slices.DeleteFunc(groups, func(group *pb.EscalationGroup) bool {
		key.Indexes, key.TimesMs = group.GetIndexes(), group.GetTimesMs()
		return !proto.Equal(group, key)
	}), nil
}

// ListIndexes returns the members of all groups in ascending order.
func (q *Queue) ListIndexes() (indexes []uint64) {
	for _, group := range q.Groups {
		indexes = append(indexes, group.Indexes...)
	}
	slices.Sort(indexes)
	return indexes
}

// FetchEntries returns the verified entries of the escalations in log order, limited as by KeepLatest.
func (q *Queue) FetchEntries(ctx context.Context, cluster *client.Client, maxCount int) (entries []*verify.Decision, omittedCount int, err error) {
	indexes := q.ListIndexes()
	if q.filter.ResourcePrefix == "" {
		indexes, omittedCount = KeepLatest(indexes, maxCount)
	}
	if entries, err = cluster.WaitByIndexes(ctx, indexes); err != nil {
		return nil, 0, err
	}
	entries, excessCount := KeepLatest(slices.DeleteFunc(entries, func(entry *verify.Decision) bool { return !q.filter.matchesEntry(entry) }), maxCount)
	return entries, omittedCount + excessCount, nil
}

// KeepLatest returns the last maxCount elements, or all if maxCount is 0.
func KeepLatest[T any](elements []T, maxCount int) (kept []T, omittedCount int) {
	if maxCount > 0 {
		omittedCount = max(len(elements)-maxCount, 0)
	}
	return elements[omittedCount:], omittedCount
}

// FollowEscalations calls handleChange for each matching escalation from firstIndex on that is not among the listed ones,
// which are in log order, and for each resolution of a matching escalation. It returns nil when ctx ends.
func FollowEscalations(ctx context.Context, cluster *client.Client, filter EscalationFilter, firstIndex uint64, listed []Escalation, handleChange func(Escalation) error) error {
	return LogRange{FirstIndex: firstIndex, IsFollowed: true}.ReadEntries(ctx, cluster, func(entry *verify.Decision) (err error) {
		var resolution *verify.Decision
		if resolved := entry.GetAction().GetResolution(); resolved != nil {
			resolution = entry
			if entry, err = cluster.GetByIndex(ctx, resolved.GetEscalationIndex()); err != nil {
				return err
			}
		} else if _, isListed := findEscalation(listed, entry.Index); isListed {
			return nil
		}
		if !filter.matchesEntry(entry) {
			return nil
		}
		return handleChange(DescribeEscalation(entry, resolution))
	})
}

func findEscalation(escalations []Escalation, index uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(escalations, index, func(escalation Escalation, index uint64) int { return cmp.Compare(escalation.Index, index) })
}
