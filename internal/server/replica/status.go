package replica

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// GetStatus returns the replica's state. Of the usage counters it sets only judge_calls and stored_bytes.
func (r *Replica) GetStatus() *pb.GetStatusResponse {
	validators := r.config.Log.Validators
	coreStatus, readinessErr := r.core.GetStatus(), r.checkReadiness()
	status := &pb.GetStatusResponse{
		Validator:        validators[r.config.Self].GetName(),
		Ready:            readinessErr == nil,
		HistoryComplete:  r.history.IsComplete() && r.shardRepair.IsComplete() && r.archive.IsComplete(),
		MissingShards:    r.shardRepair.CountQueued(),
		Outage:           r.speculative.GetOutageStatus(),
		Drift:            r.speculative.ListDriftStatuses(),
		EpochEnding:      r.speculative.IsDraining(),
		Term:             coreStatus.Term,
		Leader:           validators[coreStatus.Leader].GetName(),
		Height:           coreStatus.FinalizedHeight,
		LogSize:          r.GetView().GetLogSize(),
		LedgerTimeMs:     r.speculative.GetTimeMs(),
		PendingProposals: uint64(r.speculative.CountPending()),
		Archive:          r.archive.GetStatus(),
		Usage:            &pb.ResourceUsage{JudgeCalls: r.voter.CountJudgeCalls(), StoredBytes: r.config.Store.GetStoredBytes()},
	}
	if err := r.watermark.GetWriteError(); err != nil && status.Archive.ObjectStoreError == "" {
		status.Archive.ObjectStoreError = err.Error()
	}
	if readinessErr != nil {
		status.UnreadyCause = readinessErr.Error()
	}
	responsive := r.speculative.GetResponsive()
	for index, validator := range validators {
		if !responsive.Contains(index) {
			status.UnresponsiveValidators = append(status.UnresponsiveValidators, validator.GetName())
		}
	}
	return status
}
