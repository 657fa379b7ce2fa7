# promtool test rules alerts_test.yml
# Each test has one sample a minute. Its alert must not fire in the first 29 minutes, and must fire at minute 100.
rule_files: [alerts.yml]
tests:
  - name: DeclogStalled
    interval: 1m
    input_series:
      - {series: 'declog_ready{job="declog", instance="a"}', values: 1x29 0x90}
      - {series: 'up{job="declog", instance="a"}', values: 1x120}
      - {series: 'declog_ready{job="declog", instance="b"}', values: 1x29 stale}
      - {series: 'up{job="declog", instance="b"}', values: 1x29 0x90}
      - {series: 'declog_ready{job="declog", instance="c"}', values: 1x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogStalled", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogStalled", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page"}', value: 1}]
  - name: DeclogQuorumAtRisk
    interval: 1m
    input_series:
      - {series: 'declog_quorum_margin_validators{job="declog", instance="a"}', values: 3x29 0x90}
      - {series: 'declog_quorum_margin_validators{job="declog", instance="b"}', values: 3x29 0x90}
      - {series: 'declog_quorum_margin_validators{job="declog", instance="c"}', values: 0x29 9x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogQuorumAtRisk", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogQuorumAtRisk", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page"}', value: 1}]
  - name: DeclogDomainNotCommitting
    interval: 1m
    input_series:
      - {series: 'declog_domain_state{job="declog", instance="a", domain="access", state="active"}', values: 1x29 0x90}
      - {series: 'declog_domain_state{job="declog", instance="a", domain="access", state="suspended"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogDomainNotCommitting", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogDomainNotCommitting", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page", domain="access", state="suspended"}', value: 1}]
  - name: DeclogDomainNotCommitting after a recovery
    interval: 1m
    input_series:
      - {series: 'declog_domain_state{job="declog", instance="a", domain="access", state="active"}', values: 0x26 1x1 0x90}
      - {series: 'declog_domain_state{job="declog", instance="a", domain="access", state="uncalibrated"}', values: 1x26 0x92}
      - {series: 'declog_domain_state{job="declog", instance="a", domain="access", state="suspended"}', values: 0x28 1x90}
    promql_expr_test:
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogDomainNotCommitting", alertstate="firing"})'
        eval_time: 31m
        exp_samples: [{labels: '{severity="page", domain="access", state="suspended"}', value: 1}]
  - name: DeclogJudgesFailing
    interval: 1m
    input_series:
      - {series: 'declog_judge_fault_tolerance_validators{job="declog", instance="a", domain="access", lineage="x"}', values: 1x120}
      - {series: 'declog_judge_failing{job="declog", instance="a", lineage="x"}', values: 1x120}
      - {series: 'declog_judge_failing{job="declog", instance="b", lineage="x"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogJudgesFailing", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogJudgesFailing", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page", domain="access", lineage="x"}', value: 1}]
  - name: DeclogThresholdOutOfReach
    interval: 1m
    input_series:
      - {series: 'declog_judge_used_margin_ratio{job="declog", instance="a", domain="access", stage="0"}', values: 2x120}
      - {series: 'declog_judge_used_margin_ratio{job="declog", instance="a", domain="access", stage="1"}', values: 0.67x120}
      - {series: 'declog_judge_used_margin_ratio{job="declog", instance="b", domain="access", stage="1"}', values: 0x29 0.67x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogThresholdOutOfReach", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogThresholdOutOfReach", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page", domain="access"}', value: 1}]
  - name: DeclogRedundancyLow
    interval: 1m
    input_series:
      - {series: 'declog_least_redundancy_shards{job="declog", instance="a"}', values: 1x29 0x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogRedundancyLow", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogRedundancyLow", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page"}', value: 1}]
  - name: DeclogValidatorDown
    interval: 1m
    input_series:
      - {series: 'up{job="declog", instance="a"}', values: 1x15 0x2 1x10 0x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogValidatorDown", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogValidatorDown", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogDomainMarginLow
    interval: 1m
    input_series:
      - {series: 'declog_domain_margin_ratio{job="declog", instance="a", domain="access"}', values: 0.125x29 0.1x90}
      - {series: 'declog_domain_threshold_ratio{job="declog", instance="a", domain="access"}', values: 0.75x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogDomainMarginLow", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogDomainMarginLow", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", domain="access"}', value: 1}]
  - name: DeclogProfileExpiring
    interval: 1m
    input_series:
      - {series: 'declog_domain_profile_expiry_timestamp_seconds{job="declog", instance="a", domain="access"}', values: 1211400x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogProfileExpiring", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogProfileExpiring", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", domain="access"}', value: 1}]
  - name: DeclogDriftRising
    interval: 1m
    input_series:
      - {series: 'declog_domain_drift_ratio{job="declog", instance="a", domain="access"}', values: 0.4x29 0.5x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogDriftRising", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogDriftRising", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", domain="access"}', value: 1}]
  - name: DeclogLineageDown
    interval: 1m
    input_series:
      - {series: 'declog_lineage_responsive_validators{job="declog", instance="a", lineage="x"}', values: 1x29 0x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogLineageDown", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogLineageDown", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", lineage="x"}', value: 1}]
  - name: DeclogLineageAbstaining
    interval: 1m
    input_series:
      - {series: 'declog_votes_total{job="declog", instance="a", lineage="x", verdict="endorse"}', values: 0+100x120}
      - {series: 'declog_votes_total{job="declog", instance="a", lineage="x", verdict="abstain"}', values: 0+10x29 300+50x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogLineageAbstaining", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogLineageAbstaining", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", lineage="x"}', value: 1}]
  - name: DeclogEscalationsHigh
    interval: 1m
    input_series:
      - {series: 'declog_decisions_total{job="declog", instance="a", domain="access", outcome="committed"}', values: 0+100x120}
      - {series: 'declog_decisions_total{job="declog", instance="a", domain="access", outcome="escalated"}', values: 0+1x29 30+10x90}
      - {series: 'declog_decisions_total{job="declog", instance="a", outcome="escalated"}', values: 0+4x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogEscalationsHigh", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogEscalationsHigh", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", domain="access"}', value: 1}]
  - name: DeclogLeaderChanges
    interval: 1m
    input_series:
      - {series: 'declog_term{job="declog", instance="a"}', values: 0x4 20x24 20+1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogLeaderChanges", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogLeaderChanges", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]
  - name: DeclogOverloaded
    interval: 1m
    input_series:
      - {series: 'declog_requests_total{job="declog", instance="a", method="Submit", code="ok"}', values: 0+100x120}
      - {series: 'declog_requests_total{job="declog", instance="a", method="Submit", code="resource_exhausted"}', values: 0x29 0+10x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogOverloaded", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogOverloaded", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]
  - name: DeclogValidatorSlow, while instance d names another validator in two series
    interval: 1m
    input_series:
      - {series: 'up{job="declog", instance="a"}', values: 1x120}
      - {series: 'up{job="declog", instance="b"}', values: 1x120}
      - {series: 'up{job="declog", instance="c"}', values: 1x120}
      - {series: 'up{job="declog", instance="d"}', values: 1x120}
      - {series: 'declog_slow_validator{job="declog", instance="a", validator="c", lineage="x", phase="link"}', values: _x30 1x90}
      - {series: 'declog_slow_validator{job="declog", instance="b", validator="c", lineage="x", phase="link"}', values: _x30 1x90}
      - {series: 'declog_slow_validator{job="declog", instance="d", validator="a", lineage="y", phase="disk"}', values: 1x120}
      - {series: 'declog_slow_validator{job="declog", instance="d", validator="a", lineage="y", phase="disk", copy="2"}', values: 1x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogValidatorSlow", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogValidatorSlow", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", validator="c", lineage="x", phase="link"}', value: 1}]
  - name: DeclogFsyncSlow
    interval: 1m
    input_series:
      - {series: 'declog_wal_fsync_duration_seconds_bucket{job="declog", instance="a", le="0.256"}', values: 0+100x29 3000+90x90}
      - {series: 'declog_wal_fsync_duration_seconds_bucket{job="declog", instance="a", le="0.512"}', values: 0+100x120}
      - {series: 'declog_wal_fsync_duration_seconds_bucket{job="declog", instance="a", le="+Inf"}', values: 0+100x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogFsyncSlow", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogFsyncSlow", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogArchiveFailing
    interval: 1m
    input_series:
      - {series: 'declog_archive_write_failing{job="declog", instance="a"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogArchiveFailing", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogArchiveFailing", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogArchiveReadFailing
    interval: 1m
    input_series:
      - {series: 'declog_archive_read_failing{job="declog", instance="a"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogArchiveReadFailing", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogArchiveReadFailing", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogArchiveBuildFailing
    interval: 1m
    input_series:
      - {series: 'declog_archive_build_failing{job="declog", instance="a"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogArchiveBuildFailing", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogArchiveBuildFailing", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogHistoryIncomplete
    interval: 1m
    input_series:
      - {series: 'declog_history_complete{job="declog", instance="a"}', values: 0x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogHistoryIncomplete", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogHistoryIncomplete", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogClockSkew
    interval: 1m
    input_series:
      - {series: 'declog_clock_skew_seconds{job="declog", instance="a"}', values: 1x29 -9x90}
      - {series: 'declog_ready{job="declog", instance="a"}', values: 1x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogClockSkew", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogClockSkew", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogLineageDeviating
    interval: 1m
    input_series:
      - {series: 'declog_lineage_deviating{job="declog", instance="a", lineage="x"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogLineageDeviating", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogLineageDeviating", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page", lineage="x"}', value: 1}]
  - name: DeclogLineageOutage
    interval: 1m
    input_series:
      - {series: 'declog_lineage_outage{job="declog", instance="a", lineage="x"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogLineageOutage", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogLineageOutage", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page", lineage="x"}', value: 1}]
  - name: DeclogLineageWaived
    interval: 1m
    input_series:
      - {series: 'declog_domain_waived_lineages{job="declog", instance="a", domain="access"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogLineageWaived", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogLineageWaived", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", domain="access"}', value: 1}]
  - name: DeclogHotWindowFull
    interval: 1m
    input_series:
      - {series: 'declog_hot_window_full{job="declog", instance="a"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogHotWindowFull", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogHotWindowFull", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket", instance="a"}', value: 1}]
  - name: DeclogEscalationsHigh without a domain
    interval: 1m
    input_series:
      - {series: 'declog_decisions_total{job="declog", instance="a", domain="access", outcome="committed"}', values: 0+100x120}
      - {series: 'declog_decisions_total{job="declog", instance="a", outcome="escalated"}', values: 0+1x29 30+10x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogEscalationsHigh", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogEscalationsHigh", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]
  - name: DeclogDomainNotCommitting for several causes
    interval: 1m
    input_series:
      - {series: 'declog_domain_state{job="declog", instance="a", domain="access", state="active"}', values: 1x29 0x90}
      - {series: 'declog_domain_state{job="declog", instance="b", domain="access", state="active"}', values: 1x29 0x90}
      - {series: 'declog_domain_state{job="declog", instance="c", domain="access", state="active"}', values: 1x29 0x90}
      - {series: 'declog_domain_state{job="declog", instance="d", domain="access", state="active"}', values: 1x120}
      - {series: 'declog_domain_state{job="declog", instance="e", domain="access", state="active"}', values: 1x120}
      - {series: 'declog_domain_state{job="declog", instance="a", domain="access", state="unavailable"}', values: 0x29 1x90}
      - {series: 'declog_domain_state{job="declog", instance="b", domain="access", state="unavailable"}', values: 0x29 1x90}
      - {series: 'declog_domain_state{job="declog", instance="c", domain="access", state="failing"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogDomainNotCommitting", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogDomainNotCommitting", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="page", domain="access", state="unavailable"}', value: 1}]
  - name: DeclogEscalationBacklog by count
    interval: 1m
    input_series:
      - {series: 'declog_escalations_open{job="declog", instance="a"}', values: 100x29 101x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogEscalationBacklog", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogEscalationBacklog", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]
  - name: DeclogEscalationBacklog by age
    interval: 1m
    input_series:
      - {series: 'declog_escalations_oldest_age_seconds{job="declog", instance="a"}', values: 14400x29 14401x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogEscalationBacklog", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogEscalationBacklog", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]
  - name: DeclogEscalationBacklog by incomplete index
    interval: 1m
    input_series:
      - {series: 'declog_escalations_index_complete{job="declog", instance="a"}', values: 1x29 0x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogEscalationBacklog", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogEscalationBacklog", alertstate="firing"})'
        eval_time: 100m
        exp_samples: [{labels: '{severity="ticket"}', value: 1}]
  - name: DeclogEmergencyChange at once, also if only a restarted validator reports the entry
    interval: 1m
    input_series:
      - {series: 'declog_emergency_timestamp_seconds{job="declog", instance="a"}', values: _x30 1800x5 0x90}
      - {series: 'declog_emergency_timestamp_seconds{job="declog", instance="b"}', values: 0x125}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DeclogEmergencyChange", alertstate="firing"}[30m])', eval_time: 29m}
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogEmergencyChange", alertstate="firing"})'
        eval_time: 30m
        exp_samples: [{labels: '{severity="page"}', value: 1}]
      - expr: 'sum without (alertname, alertstate, job) (ALERTS{alertname="DeclogEmergencyChange", alertstate="firing"})'
        eval_time: 80m
        exp_samples: [{labels: '{severity="page"}', value: 1}]
      - {expr: 'ALERTS{alertname="DeclogEmergencyChange"}', eval_time: 100m}
