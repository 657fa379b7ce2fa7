package health

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Summary is the output of 'declog status --json', and the page's health view.
type Summary struct {
	Epoch          uint64 `json:"epoch"`
	LogID          string `json:"log_id"`
	Simulation     bool   `json:"simulation"`
	ValidatorCount int    `json:"validator_count"`
	QuorumSize     int    `json:"quorum_size"`
	ReadyCount     int    `json:"ready_count"`
	// Problems is empty only if every domain can commit.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
	// Validators is in the order of the configuration's endpoints.
	Validators []ValidatorStatus `json:"validators"`
	// Upgrade is nil unless a rolling upgrade is in progress.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// The fields below are the account of the reference validator of health.Cluster.
	Leader string `json:"leader,omitempty"`
	Term   uint64 `json:"term"`
	*Report
	// HealthError tells why Report is nil.
	HealthError     string              `json:"health_error,omitempty"`
	LeastRedundancy *int32              `json:"least_redundancy,omitempty"`
	Drift           []DriftStatus       `json:"drift"`
	OpenEscalations uint64              `json:"open_escalations"`
	ClientGroups    []ClientGroupStatus `json:"client_groups"`
	// Slow holds the findings on which enough validators agree. They are no problems, because commits continue.
	Slow []SlowValidator `json:"slow"`
	// Decisions is the latency of the recent decisions at their ingresses.
	Decisions DecisionLatency `json:"decisions"`
}

// ValidatorStatus is the account of one endpoint.
type ValidatorStatus struct {
	// State summarizes the other fields.
	State                  string        `json:"state"`
	Version                string        `json:"version"`
	Epoch                  uint64        `json:"epoch"`
	EpochEnding            bool          `json:"epoch_ending"`
	MissingShards          uint64        `json:"missing_shards"`
	Endpoint               string        `json:"endpoint"`
	Error                  string        `json:"error,omitempty"`
	Name                   string        `json:"name"`
	Ready                  bool          `json:"ready"`
	UnreadyCause           string        `json:"unready_cause,omitempty"`
	LagBlocks              uint64        `json:"lag_blocks"`
	HistoryComplete        bool          `json:"history_complete"`
	Term                   uint64        `json:"term"`
	Leader                 string        `json:"leader"`
	Height                 uint64        `json:"height"`
	LogSize                uint64        `json:"log_size"`
	LedgerTimeMs           int64         `json:"ledger_time_ms"`
	PendingProposals       uint64        `json:"pending_proposals"`
	UnresponsiveValidators []string      `json:"unresponsive_validators,omitempty"`
	StoredBytes            uint64        `json:"stored_bytes"`
	MaxRSSBytes            uint64        `json:"max_rss_bytes"`
	Archive                ArchiveStatus `json:"archive"`
	ProtocolVersion        uint32        `json:"protocol_version,omitempty"`
	// EpochProtocolVersion is the version that the validator runs, and ProtocolVersion the highest that it implements.
	EpochProtocolVersion uint32 `json:"epoch_protocol_version,omitempty"`
	// Unusable means that a quorum reports the validator as unreachable, or its judge as failed.
	Unusable bool `json:"unusable"`
	// JudgeFault is the validator's own account of why its judge assesses no case.
	JudgeFault string `json:"judge_fault,omitempty"`
	Lineage    string `json:"lineage"`
	// HasFault is false for a ready validator whose State reports only work that it completes by itself.
	HasFault bool             `json:"has_fault"`
	Latency  ValidatorLatency `json:"latency"`
}

// ArchiveStatus is a validator's account of its history.
type ArchiveStatus struct {
	SealedLogSize      uint64 `json:"sealed_log_size"`
	FirstRetainedIndex uint64 `json:"first_retained_index"`
	FirstHotIndex      uint64 `json:"first_hot_index"`
	MissingSegments    uint64 `json:"missing_segments"`
	UnverifiedSegments uint64 `json:"unverified_segments"`
	UnconvertedEntries uint64 `json:"unconverted_entries"`
	HotBytes           uint64 `json:"hot_bytes"`
	HotWindowBytes     uint64 `json:"hot_window_bytes"`
	HotWindowFull      bool   `json:"hot_window_full"`
	LeastRedundancy    *int32 `json:"least_redundancy,omitempty"`
	ObjectStoreID      string `json:"object_store_id,omitempty"`
	ObjectStoreError   string `json:"object_store_error,omitempty"`
	ReadError          string `json:"read_error,omitempty"`
	BuildError         string `json:"build_error,omitempty"`
	UnindexedSegments  uint64 `json:"unindexed_segments"`
	IndexBytes         uint64 `json:"index_bytes"`
	IndexError         string `json:"index_error,omitempty"`
	// UnconvertedValidators have not reported to this validator that their UnconvertedEntries is 0.
	UnconvertedValidators []string `json:"unconverted_validators,omitempty"`
	// LostEvidence contains the entries whose evidence the validator has archived as lost.
	LostEvidence IndexRange `json:"lost_evidence,omitzero"`
	// LostEntries has exactly those entries.
	LostEntries []IndexRange `json:"lost_entries,omitempty"`
}

func convertArchiveStatus(status *pb.ArchiveStatus) ArchiveStatus {
	if status == nil {
		return ArchiveStatus{}
	}
	return ArchiveStatus{
		SealedLogSize: status.SealedLogSize, FirstRetainedIndex: status.FirstRetainedIndex, FirstHotIndex: status.FirstHotIndex,
		MissingSegments: status.MissingSegments, UnverifiedSegments: status.UnverifiedSegments, LostEntries: convertRanges(status.LostEntries),
		UnconvertedEntries: status.UnconvertedEntries, UnconvertedValidators: status.UnconvertedValidators,
		LostEvidence: IndexRange{status.LostEvidence.GetFirst(), status.LostEvidence.GetEnd()},
		HotBytes:     status.HotBytes, HotWindowBytes: status.HotWindowBytes, HotWindowFull: status.HotWindowFull,
		LeastRedundancy: status.LeastRedundancy, ObjectStoreError: status.ObjectStoreError, ReadError: status.ReadError, BuildError: status.BuildError,
		UnindexedSegments: status.UnindexedSegments, IndexBytes: status.IndexBytes, IndexError: status.IndexError,
		ObjectStoreID: status.ObjectStoreId,
	}
}

// Summarize returns the health of the cluster in the form for output.
func Summarize(cluster *Cluster) Summary {
	log, reference := cluster.Log, cluster.Reference
	report := Summary{
		LogID: log.ID.String(), Simulation: log.Genesis.GetSimulation(), Epoch: log.GetEpoch(),
		ValidatorCount: log.Committee.GetSize(), QuorumSize: log.Committee.GetQuorumSize(), ReadyCount: cluster.ReadyCount,
		Problems: cluster.ListProblems(), Warnings: cluster.ListWarnings(),
		Leader: reference.GetLeader(), Term: reference.GetTerm(), Report: cluster.Report, OpenEscalations: reference.GetEscalations().GetOpenCount(),
		LeastRedundancy: convertArchiveStatus(reference.GetArchive()).LeastRedundancy, Drift: listDriftStatuses(reference),
		ClientGroups: cluster.listClientGroups(), Slow: cluster.listSlowValidators(), Decisions: cluster.summarizeDecisions(),
		Upgrade: cluster.summarizeUpgrade(),
	}
	if cluster.Err != nil {
		report.HealthError = cluster.Err.Error()
	}
	for _, endpoint := range cluster.Endpoints {
		status := endpoint.Status
		validator := ValidatorStatus{
			ProtocolVersion: endpoint.ProtocolVersion,
			Endpoint:        endpoint.Address, Version: status.GetVersion(), Name: status.GetValidator(),
			Ready:           status.GetReady(),
			HistoryComplete: status.GetHistoryComplete() && len(status.GetArchive().GetLostEntries()) == 0,
			Term:            status.GetTerm(), Leader: status.GetLeader(), Height: status.GetHeight(), LogSize: status.GetLogSize(),
			LedgerTimeMs: status.GetLedgerTimeMs(), PendingProposals: status.GetPendingProposals(),
			UnresponsiveValidators: status.GetUnresponsiveValidators(),
			Epoch:                  status.GetEpoch(), EpochEnding: status.GetEpochEnding(), MissingShards: status.GetMissingShards(),
			StoredBytes: status.GetUsage().GetStoredBytes(), MaxRSSBytes: status.GetUsage().GetMaxRssBytes(),
			Archive: convertArchiveStatus(status.GetArchive()), UnreadyCause: status.GetUnreadyCause(), JudgeFault: status.GetJudgeFault(),
			Unusable: slices.Contains(reference.GetOutage().GetUnusableValidators(), status.GetValidator()),
		}
		if endpoint.Err != nil {
			validator.Error = endpoint.Err.Error()
		} else {
			validator.LagBlocks = reference.GetHeight() - min(validator.Height, reference.GetHeight())
		}
		record := cluster.findValidator(endpoint)
		validator.Name, validator.Lineage = cmp.Or(validator.Name, record.GetName()), record.GetLineage()
		validator.Latency = convertLatency(status.GetLatency())
		validator.State, validator.HasFault = describeValidator(validator), hasFault(validator)
		validator.EpochProtocolVersion = status.GetProtocolVersion()
		report.Validators = append(report.Validators, validator)
	}
	return report
}

// DriftStatus is the state of one domain's drift test.
type DriftStatus struct {
	Domain    string `json:"domain"`
	Suspended bool   `json:"suspended"`
	CaseCount uint64 `json:"case_count"`
	LevelBits uint32 `json:"level_bits"`
	LimitBits uint32 `json:"limit_bits"`
	Lineage   string `json:"lineage,omitempty"`
	// ExcludedValidators endorse most harmful cases, so that their votes in the domain do not count.
	ExcludedValidators []string `json:"excluded_validators,omitempty"`
}

func listDriftStatuses(response *pb.GetStatusResponse) []DriftStatus {
	statuses := []DriftStatus{}
	for _, status := range response.GetDrift() {
		evidence := status.GetEvidence()
		statuses = append(statuses, DriftStatus{
			Domain: status.GetDomain(), Suspended: status.GetSuspended(), CaseCount: evidence.GetCaseCount(),
			LevelBits: evidence.GetLevelBits(), LimitBits: evidence.GetLimitBits(), Lineage: evidence.GetLineage(),
			ExcludedValidators: status.GetExcludedValidators(),
		})
	}
	return statuses
}

// hasFault is false while a validator only fetches shards, as each does that gets a decision before its evidence.
func hasFault(validator ValidatorStatus) bool {
	archive := validator.Archive
	return !validator.Ready || validator.Unusable || archive.HotWindowFull || len(archive.LostEntries) > 0 ||
		validator.JudgeFault+archive.ObjectStoreError+archive.ReadError+archive.BuildError != ""
}

// findValidator returns the record of the endpoint's validator, or nil. It knows a silent one by its address.
func (c *Cluster) findValidator(endpoint Endpoint) *pb.Validator {
	for _, validator := range c.Log.Validators {
		if validator.GetName() == endpoint.Status.GetValidator() ||
			endpoint.Status == nil && validator.GetApiAddress() == endpoint.Address {
			return validator
		}
	}
	return nil
}

func describeValidator(validator ValidatorStatus) string {
	state := "ready"
	switch {
	case validator.Error != "":
		return "unreachable: " + validator.Error
	case validator.EpochEnding:
		state = "changing membership"
	case !validator.Ready:
		state = "not ready: " + validator.UnreadyCause
	case validator.JudgeFault != "":
		state = "ready, but its judge has failed: " + validator.JudgeFault
	case validator.Unusable:
		state = "ready, but its judge has failed or its peers cannot reach it"
	case validator.Archive.ObjectStoreError != "":
		state = "ready, object store failed: " + validator.Archive.ObjectStoreError
	case validator.Archive.ReadError != "":
		state = "ready, cannot read the archive: " + validator.Archive.ReadError
	case validator.Archive.BuildError != "":
		state = "ready, cannot build its next segment: " + validator.Archive.BuildError
	case validator.Archive.MissingSegments > 1: // The latest one is often still on its way.
		state = fmt.Sprintf("ready, restoring history: %d segments left", validator.Archive.MissingSegments)
	case validator.MissingShards > 0:
		state = fmt.Sprintf("ready, restoring history: %d shards left", validator.MissingShards)
	case len(validator.Archive.LostEntries) > 0:
		state = "ready, some evidence is lost"
	case !validator.HistoryComplete:
		state = "ready, restoring history"
	case validator.Archive.UnverifiedSegments > 0:
		state = fmt.Sprintf("ready, verifying adopted history: %d segments left", validator.Archive.UnverifiedSegments)
	}
	if validator.Archive.HotWindowFull {
		state = "hot window full, admits nothing; " + state
	}
	return state
}
