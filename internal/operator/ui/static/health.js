import { createBadge, createCard, createElement, createNote, createNotice, createTable, formatNumber } from "./dom.js";

/** @param {number} milliseconds 0 if unknown. */
function formatLatency(milliseconds) {
  if (milliseconds >= 1000) {
    return `${(milliseconds / 1000).toFixed(2)} s`;
  }
  return milliseconds > 0 ? `${milliseconds.toFixed(milliseconds < 10 ? 1 : 0)} ms` : "";
}

/** @param {HealthPage} health */
function renderLatencies({ validators, slow }) {
  const rows = validators.filter(({ error }) => !error).map(({ name, lineage, latency }) => {
    /**
     * @param {string} phase
     * @param {number} milliseconds
     */
    const renderPhase = (phase, milliseconds) => {
      const isSlow = slow.some((finding) => finding.validator === name && finding.phase === phase);
      return createElement("span", { class: isSlow ? "concerned" : "" }, formatLatency(milliseconds));
    };
    return [
      name, lineage, renderPhase("judge", latency.judge_ms), renderPhase("disk", latency.disk_ms),
      renderPhase("link", latency.round_trip_ms), renderPhase("host", latency.host_delay_ms),
      formatLatency(latency.decisions.median_ms), formatLatency(latency.decisions.p99_ms),
    ];
  });
  const headings = ["Validator", "Lineage", "Judge", "Disk", "Link", "Host", "Decision p50", "Decision p99"];
  return rows.length > 0 && createCard("Latency", createTable("lineages latencies", headings, rows));
}

/** @param {HealthPage} health */
export function renderHealth(health) {
  const domainRows = (health.domains ?? []).map((domain) => [
    domain.name, createBadge(domain.state),
    ...(domain.profile_expires_at_ms ? [`${domain.threshold} of ${domain.total_weight}`, domain.margin, new Date(domain.profile_expires_at_ms).toISOString().slice(0, 10)] : ["", "", ""]),
  ]);
  const lineageRows = (health.lineages ?? []).map((lineage) => [
    lineage.name, createBadge(lineage.state), `${lineage.responsive_count} of ${lineage.validator_count}`, lineage.usable_count, lineage.quarantined_count,
  ]);
  const validatorRows = health.validators.map((validator) => [
    validator.name || validator.endpoint, validator.lineage,
    createElement("span", { class: validator.has_fault ? "concerned" : "" }, validator.state),
    ...(validator.error ? ["", "", "", ""] : [formatNumber(validator.log_size), validator.lag_blocks, validator.pending_proposals, validator.version]),
  ]);
  return [
    createElement("p", { class: "reason" }, `${health.ready_count} of ${health.validator_count} validators are ready, and ordering needs ${health.quorum_size}.`,
      health.ready_count > 0 && ` ${health.leader} leads term ${health.term} of epoch ${health.epoch}. Open escalations: ${formatNumber(health.open_escalations)}.`),
    health.decisions.count > 0 && createElement("p", { class: "reason" },
      `The last ${formatNumber(health.decisions.count)} decisions took ${formatLatency(health.decisions.median_ms)} at the median, `,
      `and ${formatLatency(health.decisions.p99_ms)} at the 99th percentile.`),
    createNote("These are the validators' own reports, which cannot be verified."),
    ...health.problems.map((problem) => createNotice(createBadge("failing"), " ", problem)),
    ...health.slow.map(({ description }) => createNotice(createBadge("slow"), " ", description)),
    ...health.warnings.map((warning) => createNote(`Warning: ${warning}`)),
    // The margins of a validator that is not ready are stale.
    health.ready_count > 0 && createElement("div", { class: "columns" },
      createCard("Domains", createTable("lineages", ["Domain", "State", "Threshold", "Margin", "Profile expires"], domainRows)),
      createCard("Lineages", createTable("lineages", ["Lineage", "State", "Responsive", "Usable", "Quarantined"], lineageRows))),
    createCard("Validators", createTable("lineages validators", ["Validator", "Lineage", "State", "Entries", "Lag in blocks", "Pending", "Version"], validatorRows)),
    renderLatencies(health),
  ];
}
