import { createBadge, createCard, createElement, createNote, createNotice, createTable, formatNumber } from "./dom.js";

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
    validator.name || validator.endpoint, createElement("span", { class: validator.state === "ready" ? "" : "concerned" }, validator.state),
    ...(validator.error ? ["", "", "", ""] : [formatNumber(validator.log_size), validator.lag_blocks, validator.pending_proposals, validator.version]),
  ]);
  return [
    createElement("p", { class: "reason" }, `${health.ready_count} of ${health.validator_count} validators are ready, and ordering needs ${health.quorum_size}.`,
      health.ready_count > 0 && ` ${health.leader} leads term ${health.term} of epoch ${health.epoch}. Open escalations: ${formatNumber(health.open_escalations)}.`),
    createNote("These are the validators' own reports, which cannot be verified."),
    ...health.problems.map((problem) => createNotice(createBadge("failing"), " ", problem)),
    ...health.warnings.map((warning) => createNote(`Warning: ${warning}`)),
    // The margins of a validator that is not ready are stale.
    health.ready_count > 0 && createElement("div", { class: "columns" },
      createCard("Domains", createTable("lineages", ["Domain", "State", "Threshold", "Margin", "Profile expires"], domainRows)),
      createCard("Lineages", createTable("lineages", ["Lineage", "State", "Responsive", "Usable", "Quarantined"], lineageRows))),
    createCard("Validators", createTable("lineages validators", ["Validator", "State", "Entries", "Lag in blocks", "Pending", "Version"], validatorRows)),
  ];
}
