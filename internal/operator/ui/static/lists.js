import { drawTally } from "./charts.js";
import { createBadge, createElement, createEntryLink, createNote, createTable, formatEnum, formatNumber, formatTime } from "./dom.js";

/** @param {Summary} summary */
function renderSubject(summary) {
  if (summary.governance || !summary.change) {
    return summary.reason;
  }
  return createElement("span", {}, createElement("span", { class: "muted" }, summary.change.action), " ", summary.change.resource);
}

/**
 * @param {Summary} summary
 * @param {string} state
 */
function listCells(summary, state) {
  return [
    createEntryLink(summary.index), formatTime(summary.time), createBadge(state), renderSubject(summary),
    summary.domain, summary.client, summary.total_weight > 0 && drawTally(summary),
  ];
}

/**
 * @param {string} stateHeading
 * @param {string[]} extraHeadings
 * @param {import("./dom.js").Child[][]} rows
 * @param {string} emptyText
 */
function renderEntries(stateHeading, extraHeadings, rows, emptyText) {
  const headings = ["Entry", "Time (UTC)", stateHeading, "Change", "Domain", "Client", "Votes", ...extraHeadings];
  return createElement("section", { class: "card" }, rows.length > 0 ? createTable("entries", headings, rows) : createNote(emptyText));
}

/** @param {LogPage} page */
export function renderLog(page) {
  const rows = page.rows.map((summary) => listCells(summary, page.harmful_indexes?.includes(summary.index) ? `${summary.outcome} labelled_harmful` : summary.outcome));
  return [
    createNote(`The latest ${rows.length} of ${formatNumber(page.end_index)} entries, verified against quorum-signed checkpoints and the commit rule.`),
    renderEntries("Outcome", [], rows, "No entries yet."),
  ];
}

/** @param {Page<Escalation>} page */
export function renderEscalations(page) {
  const open = page.rows.filter((escalation) => escalation.state === "open");
  const resolved = page.rows.filter((escalation) => escalation.state !== "open");
  const rows = [...open, ...resolved].map((escalation) => [
    ...listCells(escalation, escalation.state),
    formatEnum(escalation.escalation_reason ?? "") + (escalation.lineages ? `: ${escalation.lineages.join(", ")}` : ""),
  ]);
  const range = page.first_index > 0 ? `from entry ${page.first_index} on. Earlier ones are not shown; list them with declog escalations list` : "in the log";
  return [
    createNote(`${formatNumber(open.length)} open and ${formatNumber(resolved.length)} resolved ${range}.`),
    renderEntries("State", ["Reason"], rows, "No escalations."),
  ];
}
