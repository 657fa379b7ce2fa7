package health

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ClientGroupStatus holds the limits of a group of clients, and its use.
type ClientGroupStatus struct {
	Name        string `json:"name"`
	ClientCount int    `json:"client_count"`
	Weight      uint32 `json:"weight"`
	Priority    uint32 `json:"priority"`
	// MaxRate is 0 without a limit.
	MaxRate uint32 `json:"max_rate"`
	// Rate counts stored proposals per second. It and PendingProposals are the reference validator's account.
	Rate             float64 `json:"rate"`
	PendingProposals uint64  `json:"pending_proposals"`
	// RefusalRate is the sum of the requests that the endpoints refuse per second. A retry counts again.
	RefusalRate float64 `json:"refusal_rate"`
}

func (c *Cluster) listClientGroups() []ClientGroupStatus {
	statuses, log := []ClientGroupStatus{}, cmp.Or(c.Governance.Log, c.Log)
	for _, group := range log.Configuration.GetClientGroups() {
		findUsage := func(status *pb.GetStatusResponse) *pb.ClientGroupStatus {
			usages := status.GetClientGroups()
			if index := slices.IndexFunc(
				usages,
				func(usage *pb.ClientGroupStatus) bool { return usage.GetName() == group.GetName() },
			); index >= 0 {
				return usages[index]
			}
			return nil
		}
		status := ClientGroupStatus{
			Name:        group.GetName(),
			ClientCount: len(log.ListGroupMembers(group)),
			Weight:      group.GetWeight(),
			Priority:    group.GetPriority(),
			MaxRate:     group.GetMaxRate(),
			Rate: sanitizeRate(
				findUsage(c.Reference).GetRate(),
			),
			PendingProposals: findUsage(c.Reference).GetPendingProposals(),
		}
		for _, endpoint := range c.Endpoints {
			status.RefusalRate += sanitizeRate(findUsage(endpoint.Status).GetRefusalRate())
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// sanitizeRate rounds to tenths. It returns 0 for a value that no honest validator reports, and that JSON may not hold.
func sanitizeRate(rate float64) float64 {
	if rate >= 0 && rate <= math.MaxUint32 {
		return math.Round(rate*10) / 10
	}
	return 0
}
