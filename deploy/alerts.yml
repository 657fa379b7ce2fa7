# Prometheus alert rules for validators that are scraped with job="declog". docs/operations/monitoring.md has a runbook for each.
# Every validator reports the state of the whole log. Rules on those gauges take the median, which ignores an outlier.
groups:
  - name: declog
    rules:
      - alert: DeclogStalled
        expr: quantile by (job) (0.5, declog_ready or 0 * up{job="declog"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Most validators are down or not ready, so nothing commits"
          runbook: "docs/operations/monitoring.md#declogstalled"
      - alert: DeclogQuorumAtRisk
        expr: quantile by (job) (0.5, declog_quorum_margin_validators) <= 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "One more failed validator stops the log"
          runbook: "docs/operations/monitoring.md#declogquorumatrisk"
      - alert: DeclogDomainNotCommitting
        expr: |
          topk by (job, domain) (1, sum by (job, domain, state) (avg_over_time(declog_domain_state{state!~"active|observed"}[10m]))
              and sum by (job, domain, state) (declog_domain_state) > 0)
            and on (job, domain) quantile by (job, domain) (0.5, declog_domain_state{state="active"}) < 1
            unless on (job, domain) quantile by (job, domain) (0.5, declog_domain_state{state="observed"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Domain {{ $labels.domain }} is {{ $labels.state }}"
          runbook: "docs/operations/monitoring.md#declogdomainnotcommitting"
      - alert: DeclogJudgesFailing
        expr: |
          quantile by (job, domain, lineage) (0.5, declog_judge_fault_tolerance_validators)
            < on (job, lineage) group_left sum by (job, lineage) (declog_judge_failing)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Domain {{ $labels.domain }} is blocked, because the judges of lineage {{ $labels.lineage }} fail or are rate-limited"
          runbook: "docs/operations/monitoring.md#declogjudgesfailing"
      - alert: DeclogThresholdOutOfReach
        expr: min by (job, domain) (sum by (job, domain, stage) (declog_judge_used_margin_ratio)) > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Domain {{ $labels.domain }} misses its threshold, because too many judges fail or are rate-limited"
          runbook: "docs/operations/monitoring.md#declogthresholdoutofreach"
      - alert: DeclogLineageDeviating
        expr: quantile by (job, lineage) (0.5, declog_lineage_deviating) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Lineage {{ $labels.lineage }} endorses harmful cases far more often than calibrated"
          runbook: "docs/operations/monitoring.md#decloglineagedeviating"
      - alert: DeclogLineageWaived
        expr: quantile by (job, domain) (0.5, declog_domain_waived_lineages) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Domain {{ $labels.domain }} commits without the veto of a lineage"
          runbook: "docs/operations/monitoring.md#decloglineagewaived"
      - alert: DeclogLineageOutage
        expr: quantile by (job, lineage) (0.5, declog_lineage_outage) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Lineage {{ $labels.lineage }} has an outage: restore it, or go on without its veto with `declog governance waive {{ $labels.lineage }}`"
          runbook: "docs/operations/monitoring.md#decloglineageoutage"
      - alert: DeclogHotWindowFull
        expr: declog_hot_window_full == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} admits no proposal, because its hot window is full"
          runbook: "docs/operations/monitoring.md#decloghotwindowfull"
      - alert: DeclogRedundancyLow
        expr: quantile by (job) (0.5, declog_least_redundancy_shards) < 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "One more lost disk can destroy data"
          runbook: "docs/operations/monitoring.md#declogredundancylow"
      - alert: DeclogValidatorDown
        expr: up{job="declog"} == 0 or declog_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
          runbook: "docs/operations/monitoring.md#declogvalidatordown"
      - alert: DeclogDomainMarginLow
        expr: quantile by (job, domain) (0.5, declog_domain_margin_ratio) < (1 - quantile by (job, domain) (0.5, declog_domain_threshold_ratio)) / 2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Domain {{ $labels.domain }} has used over half of its margin"
          runbook: "docs/operations/monitoring.md#declogdomainmarginlow"
      - alert: DeclogProfileExpiring
        expr: quantile by (job, domain) (0.5, declog_domain_profile_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The profile of domain {{ $labels.domain }} expires within 14 days"
          runbook: "docs/operations/monitoring.md#declogprofileexpiring"
      - alert: DeclogDriftRising
        expr: quantile by (job, domain) (0.5, declog_domain_drift_ratio) >= 0.5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Domain {{ $labels.domain }} is halfway to a suspension for drift"
          runbook: "docs/operations/monitoring.md#declogdriftrising"
      - alert: DeclogLineageDown
        expr: quantile by (job, lineage) (0.5, declog_lineage_responsive_validators) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "No validator of lineage {{ $labels.lineage }} responds"
          runbook: "docs/operations/monitoring.md#decloglineagedown"
      - alert: DeclogLineageAbstaining
        expr: |
          sum by (job, lineage) (rate(declog_votes_total{verdict="abstain"}[5m]))
            / sum by (job, lineage) (rate(declog_votes_total[5m])) > 0.2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Lineage {{ $labels.lineage }} abstains in over 20% of its votes"
          runbook: "docs/operations/monitoring.md#decloglineageabstaining"
      - alert: DeclogEscalationsHigh
        expr: |
          sum by (job, domain) (rate(declog_decisions_total{outcome="escalated"}[5m]))
            / sum by (job, domain) (rate(declog_decisions_total{domain!=""}[5m])) > 0.05
          or sum by (job) (rate(declog_decisions_total{domain=""}[5m])) / sum by (job) (rate(declog_decisions_total[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ if $labels.domain }}Domain {{ $labels.domain }} escalates over 5% of its proposals{{ else }}Over 5% of all proposals escalate because no domain covers them{{ end }}"
          runbook: "docs/operations/monitoring.md#declogescalationshigh"
      - alert: DeclogEscalationBacklog
        expr: |
          quantile by (job) (0.5, declog_escalations_open) > 100
          or quantile by (job) (0.5, declog_escalations_oldest_age_seconds) > 4 * 3600
          or quantile by (job) (0.5, declog_escalations_index_complete) < 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 100 escalations are open, one has waited for 4 hours, or their index is incomplete"
          runbook: "docs/operations/monitoring.md#declogescalationbacklog"
      - alert: DeclogEmergencyChange
        # The maximum, because a validator that restarts or loads a snapshot does not execute the entry.
        expr: time() - max by (job) (max_over_time(declog_emergency_timestamp_seconds[1h]) > 0) < 3600
        labels: {severity: page}
        annotations:
          summary: "Operators passed a change with an emergency authorization"
          runbook: "docs/operations/monitoring.md#declogemergencychange"
      - alert: DeclogLeaderChanges
        expr: quantile by (job) (0.5, changes(declog_term[10m])) > 5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The leader keeps changing"
          runbook: "docs/operations/monitoring.md#declogleaderchanges"
      - alert: DeclogOverloaded
        expr: |
          sum by (job) (rate(declog_requests_total{method="Submit", code="resource_exhausted"}[5m]))
            / sum by (job) (rate(declog_requests_total{method="Submit"}[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 5% of submissions are refused because of load"
          runbook: "docs/operations/monitoring.md#declogoverloaded"
      - alert: DeclogValidatorSlow
        # At least half of the validators must agree, and each counts once, so a liar can name no other.
        expr: |
          count by (job, validator, lineage, phase) (group by (job, instance, validator, lineage, phase) (declog_slow_validator))
            >= on (job) group_left count by (job) (up{job="declog"}) / 2
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.validator }} ({{ $labels.lineage }}) is slow in phase {{ $labels.phase }}"
          runbook: "docs/operations/monitoring.md#declogvalidatorslow"
      - alert: DeclogFsyncSlow
        expr: histogram_quantile(0.99, rate(declog_wal_fsync_duration_seconds_bucket[5m])) > 0.256
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The 99th percentile of fsync on {{ $labels.instance }} exceeds 256 ms"
          runbook: "docs/operations/monitoring.md#declogfsyncslow"
      - alert: DeclogArchiveFailing
        expr: declog_archive_write_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its object store"
          runbook: "docs/operations/monitoring.md#declogarchivefailing"
      - alert: DeclogArchiveReadFailing
        expr: declog_archive_read_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot read archived history"
          runbook: "docs/operations/monitoring.md#declogarchivereadfailing"
      - alert: DeclogArchiveBuildFailing
        expr: declog_archive_build_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot build the next archive segment"
          runbook: "docs/operations/monitoring.md#declogarchivebuildfailing"
      - alert: DeclogHistoryIncomplete
        expr: declog_history_complete == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has lacked history for an hour"
          runbook: "docs/operations/monitoring.md#decloghistoryincomplete"
      - alert: DeclogClockSkew
        expr: abs(declog_clock_skew_seconds) > 5 and declog_ready == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from ledger time by over 5 s"
          runbook: "docs/operations/monitoring.md#declogclockskew"
