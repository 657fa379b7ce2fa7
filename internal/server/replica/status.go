package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// GetStatus returns the replica's state. Of the usage counters it sets only judge_calls, truncated_rationales and stored_bytes.
func (r *Replica) GetStatus() *pb.GetStatusResponse {
	validators := r.config.Log.Validators
	coreStatus, readinessErr := r.core.GetStatus(), r.checkReadiness()
	// A replica that is behind does not know what it lacks. A ballot of this run follows all that was finalized before its start.
	knowsHistory := r.GetView() != nil && (r.IsParticipating() && r.outbox.GetExecutedSequence() > 0 || r.config.IsReadOnly)
	hasArchive := r.archive.IsComplete() && (r.archive.HasCurrentAnchor() || r.config.IsReadOnly)
	pendingShardCount, overdueCount := r.voter.CountMissingShards(statesync.MissedShardTimeout)
	status := &pb.GetStatusResponse{
		Validator:        validators[r.config.Self].GetName(),
		Ready:            readinessErr == nil,
		HistoryComplete:  knowsHistory && overdueCount == 0 && r.history.IsComplete() && r.shardRepair.IsComplete() && hasArchive && r.hasRationaleShards(),
		MissingShards:    r.shardRepair.CountQueued() + pendingShardCount,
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
		Usage:            &pb.ResourceUsage{JudgeCalls: r.voter.CountJudgeCalls(), StoredBytes: r.config.Store.GetStoredBytes(), Steps: r.environment.Trace.Encode()},
	}
	status.Usage.TruncatedRationales = r.rationales.author.CountTruncated()
	if err := r.watermark.writeError; err != nil && status.Archive.ObjectStoreError == "" {
		status.Archive.ObjectStoreError = "write the watermark: " + err.Error()
	}
	if readinessErr != nil {
		status.UnreadyCause = readinessErr.Error()
	}
	if !r.outbox.AllowsAttempts() {
		status.FailingDomains = []*pb.FailingDomain{{Description: "ballots without effect have used up the quota of block space, so no proposal is ordered"}}
	}
	status.JudgeFault, status.DegradedJudgeEndpoints = r.prober.describeFaults()
	status.Archive.UnconvertedValidators = r.archiver.unconverted
	status.CompletedHandovers, status.Archive.FinishedDepartures = r.listCompletedHandovers(), r.archiver.config.Rationales.handover.ListFinishedDepartures()
	for _, departed := range r.config.Log.ListPeers()[len(validators):] {
		if name := departed.GetName(); !slices.Contains(status.Archive.FinishedDepartures, name) || slices.Contains(status.Archive.UnconvertedDepartures, name) {
			status.Archive.UnfinishedDepartures = append(status.Archive.UnfinishedDepartures, name)
		}
	}
	if status.OrderedEpoch = r.config.Log.GetEpoch(); r.speculative.IsEpochEnding() {
		status.OrderedEpoch++
	}
	status.ProtocolVersion = r.config.Log.Committee.GetVersion()
	responsive, upgraded := r.speculative.GetResponsive(), r.speculative.GetUpgraded()
	for index, validator := range validators {
		if upgraded.Contains(index) {
			status.UpgradedValidators = append(status.UpgradedValidators, validator.GetName())
		}
		if !responsive.Contains(index) {
			status.UnresponsiveValidators = append(status.UnresponsiveValidators, validator.GetName())
		}
	}
	status.FirstVersion3Height = r.speculative.GetFirstVersion3Height()
	status.FirstVersion4Height = r.speculative.GetFirstVersion4Height()
	status.FirstVersion5Height = r.speculative.GetFirstVersion5Height()
	status.ClientGroups = r.ingress.ListClientGroups()
	status.Latency = r.environment.Timelines.SummarizeRecent(r.environment.GetElapsed())
	status.ReadOnly = r.config.IsReadOnly
	status.PendingHeights, status.PendingObservationHeights = r.finalized.FindPendingHeights()
	return status
}

// getMissingEntries returns a range that contains each entry whose shard the disk lacks, or nil.
// A pending proposal can get any index from the log size on.
func (r *Replica) getMissingEntries() *pb.IndexRange {
	missing := r.shardRepair.GetMissingRange()
	if count, _ := r.voter.CountMissingShards(0); count > 0 {
		missing = cmp.Or(missing, &pb.IndexRange{First: r.finalized.GetCheckpoint().GetLogSize()})
		missing.End = math.MaxUint64
	}
	return missing
}
