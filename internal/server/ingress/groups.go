package ingress

import (
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ListClientGroups returns the field of pb.GetStatusResponse. It is safe for concurrent use.
func (in *Ingress) ListClientGroups() (statuses []*pb.ClientGroupStatus) {
	for _, group := range in.monitor.controller.ListGroups() {
		statuses = append(statuses, &pb.ClientGroupStatus{
			Name:             group.Name,
			Rate:             group.Rate,
			PendingProposals: uint64(group.PendingCount),
			RefusalRate:      group.RefusalRate,
		})
	}
	return statuses
}

// updateGroups follows the finalized configuration.
func (m *loadMonitor) updateGroups() {
	log := m.config.Finalized.GetGovernance().Log
	if log.Configuration == m.groupSource {
		return
	}
	m.groupSource = log.Configuration
	var limits []load.GroupLimits
	for _, group := range log.Configuration.GetClientGroups() {
		limits = append(limits, load.GroupLimits{
			Name: group.GetName(), Clients: log.ListGroupMembers(group), Weight: int(group.GetWeight()),
			Priority: int(group.GetPriority()), MaxRate: float64(group.GetMaxRate()),
		})
	}
	m.controller.SetGroups(limits)
}
