package monitoring

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pilgrim-cloud/declog/internal/server/health"
	"github.com/pilgrim-cloud/declog/internal/version"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	namespace             = "declog"
	millisecondsPerSecond = 1000
)

// sampleCollector derives metrics from one sample per scrape, so they cost nothing between scrapes.
type sampleCollector struct{ monitor *Monitor }

// Describe sends nothing, which makes the collector unchecked: its metrics depend on the validator's state.
func (sampleCollector) Describe(chan<- *prometheus.Desc) {}

// Collect fails the scrape if the loop is stuck, so that Prometheus reports the target as down.
func (c sampleCollector) Collect(metrics chan<- prometheus.Metric) {
	sample, err := c.monitor.takeSample(context.Background())
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	s, status := sink(metrics), sample.Status
	s.send("ready", "Whether the validator has caught up with a chain that makes progress.", convertBool(status.GetReady()), nil)
	s.send("submissions_in_flight", "Admitted Submit calls that await their answer.", float64(sample.SubmissionCount), nil)
	s.send("network_sent_bytes_total", "Bytes sent to peers and clients.", float64(status.GetUsage().GetNetworkSentBytes()), nil)
	s.send("build_info", "1, with the version of the running program.", 1, prometheus.Labels{"version": version.Get()})
	if sample.Health != nil {
		s.sendReplica(status)
		s.sendArchive(status.GetArchive())
		s.sendHealth(sample.Health)
		s.sendJudgeFault(sample.Governance, status)
		s.sendLatency(sample.Governance.Log, status.GetLatency())
		s.sendDrift(status.GetDrift())
		s.sendEscalations(status.GetEscalations(), status.GetLedgerTimeMs())
	}
}

type sink chan<- prometheus.Metric

// send emits a counter if name ends in _total, and otherwise a gauge.
func (s sink) send(name, help string, value float64, labels prometheus.Labels) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(namespace+"_"+name, help, nil, labels), valueType, value)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (s sink) sendReplica(status *pb.GetStatusResponse) {
	s.send("is_leader", "Whether the validator leads the current term.", convertBool(status.GetLeader() == status.GetValidator()), nil)
	s.send("epoch", "The current epoch.", float64(status.GetEpoch()), nil)
	s.send("term", "The current term. It rises by one with each leader change of an epoch.", float64(status.GetTerm()), nil)
	s.send("finalized_height", "Height of the last finalized block.", float64(status.GetHeight()), nil)
	s.send("log_entries", "Entries that a signed checkpoint covers.", float64(status.GetLogSize()), nil)
	s.send("clock_skew_seconds", "The host's time minus ledger time, which trails by up to a heartbeat.", time.Since(time.UnixMilli(status.GetLedgerTimeMs())).Seconds(), nil)
	s.send("proposals_pending", "Ordered proposals without a decision.", float64(status.GetPendingProposals()), nil)
	s.send("judge_calls_total", "Calls of this validator's judge.", float64(status.GetUsage().GetJudgeCalls()), nil)
	s.send("truncated_rationales_total", "Rationales of this validator that it has truncated.", float64(status.GetUsage().GetTruncatedRationales()), nil)
	s.send("history_complete", "Whether the validator holds all its entries, blocks and shards.", convertBool(status.GetHistoryComplete()), nil)
	s.send("missing_shards", "Entries whose shard the validator has yet to obtain.", float64(status.GetMissingShards()), nil)
}

func (s sink) sendArchive(archive *pb.ArchiveStatus) {
	s.send("hot_bytes", "Bytes of history on the local disk.", float64(archive.GetHotBytes()), nil)
	s.send("hot_window_bytes", "Limit of declog_hot_bytes.", float64(archive.GetHotWindowBytes()), nil)
	s.send("hot_window_full", "Whether the validator admits no proposal, because its hot window is full.", convertBool(archive.GetHotWindowFull()), nil)
	s.send("archive_sealed_entries", "Entries in sealed segments.", float64(archive.GetSealedLogSize()), nil)
	s.send("archive_missing_segments", "Sealed segments whose shard the object store may lack.", float64(archive.GetMissingSegments()), nil)
	s.send("archive_unverified_segments", "Sealed segments whose adopted object is not yet verified.", float64(archive.GetUnverifiedSegments()), nil)
	s.send("archive_write_failing", "Whether the last write to the object store failed.", convertBool(archive.GetObjectStoreError() != ""), nil)
	s.send("archive_read_failing", "Whether a read of archived history keeps failing.", convertBool(archive.GetReadError() != ""), nil)
	s.send("archive_unindexed_segments", "Sealed segments that the search index lacks.", float64(archive.GetUnindexedSegments()), nil)
	s.send("archive_build_failing", "Whether the build of the next segment keeps failing.", convertBool(archive.GetBuildError() != ""), nil)
	if archive != nil && archive.LeastRedundancy != nil {
		s.send("least_redundancy_shards", "Shards that the least redundant data can still lose.", float64(archive.GetLeastRedundancy()), nil)
	}
}

func (s sink) sendHealth(report *health.Report) {
	s.send("quorum_margin_validators", "Responsive validators above the ordering quorum.", float64(report.QuorumMargin), nil)
	for _, lineage := range report.Lineages {
		labels := prometheus.Labels{"lineage": lineage.Name}
		s.send("lineage_validators", "Validators of the lineage.", float64(lineage.ValidatorCount), labels)
		s.send("lineage_responsive_validators", "Validators of the lineage with a recent ballot.", float64(lineage.ResponsiveCount), labels)
		s.send("lineage_usable_validators", "Responsive validators of the lineage with a working judge.", float64(lineage.UsableCount), labels)
		s.send("lineage_outage", "Whether the lineage has a logged outage.", convertBool(lineage.HasOutage), labels)
		s.send("lineage_deviating", "Whether the lineage endorses harmful cases far more often than in its calibration.", convertBool(lineage.IsDeviating), labels)
		s.send("lineage_quarantined_validators", "Validators of the lineage whose votes are ignored.", float64(lineage.QuarantinedCount), labels)
	}
	for _, domain := range report.Domains {
		for _, state := range health.DomainStates {
			s.send("domain_state", "1 for the domain's current state.", convertBool(domain.State == state), prometheus.Labels{"domain": domain.Name, "state": state})
		}
		if domain.TotalWeight == 0 {
			continue
		}
		labels, total := prometheus.Labels{"domain": domain.Name}, float64(domain.TotalWeight)
		s.send("domain_threshold_ratio", "The commit threshold, as a share of the effective weight.", float64(domain.Threshold)/total, labels)
		s.send("domain_margin_ratio", "Usable weight above the threshold, as a share of the effective weight.", float64(domain.Margin)/total, labels)
		s.send("domain_waived_lineages", "Lineages whose minimum is waived in the domain.", float64(len(domain.WaivedLineages)), labels)
		s.send("domain_zero_minimum_lineages", "Lineages without a guaranteed veto in the domain.", float64(len(domain.ZeroMinimumLineages)), labels)
		s.send("domain_profile_expiry_timestamp_seconds", "Expiry of the domain's profile, as Unix time.", float64(domain.ProfileExpiresAtMs)/millisecondsPerSecond, labels)
	}
}

func (s sink) sendEscalations(status *pb.EscalationStatus, ledgerTimeMs int64) {
	ageMs := max(ledgerTimeMs-cmp.Or(status.GetOldestTimeMs(), ledgerTimeMs), 0)
	s.send("escalations_open", "Escalations without a resolution that can still get one.", float64(status.GetOpenCount()), nil)
	s.send("escalations_oldest_age_seconds", "Age of the oldest open escalation, or 0.", float64(ageMs)/millisecondsPerSecond, nil)
	s.send("escalations_index_complete", "Whether declog_escalations_open counts every open escalation.", convertBool(status.GetFirstIndex() == 0), nil)
}

func (s sink) sendDrift(statuses []*pb.DriftStatus) {
	for _, status := range statuses {
		labels, evidence := prometheus.Labels{"domain": status.GetDomain()}, status.GetEvidence()
		level := float64(evidence.GetLevelBits()) / float64(evidence.GetLimitBits())
		s.send("domain_drift_ratio", "Evidence of drift, as a share of the level that suspends the domain.", level, labels)
		s.send("domain_drift_cases", "Harmful cases that the drift test has seen since its reset.", float64(evidence.GetCaseCount()), labels)
	}
}
