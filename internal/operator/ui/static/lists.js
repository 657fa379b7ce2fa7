import { drawTally } from "./charts.js";
import {
  createBadge, createCard, createCommandsCard, createElement, createEntryLink, createNote, createNotice, createPageLink, createTable, formatEnum, formatNumber, formatTime,
} from "./dom.js";

/** @param {Summary} summary */
function renderSubject(summary) {
  if (!summary.change) {
    return createElement("span", { title: summary.reason }, summary.reason);
  }
  return createElement("span", { title: summary.reason }, createElement("span", { class: "muted" }, summary.change.action), " ", summary.change.resource);
}

/**
 * Returns a text of any length that takes a bounded width, so that it displaces no other column.
 * @param {string} name
 */
function renderName(name) {
  return name && createElement("span", { class: "name", title: name }, name);
}

/** @param {{ escalation_reason?: string, lineages?: string[] }} escalation */
function formatCause({ escalation_reason: reason = "", lineages }) {
  return formatEnum(reason) + (lineages ? `: ${lineages.join(", ")}` : "");
}

/**
 * @param {Summary[]} summaries
 * @param {string} emptyText
 * @param {number[]} harmfulIndexes
 * @param {Marks} marks
 */
export function renderEntries(summaries, emptyText, harmfulIndexes = [], marks = {}) {
  const rows = summaries.map((summary) => [
    createEntryLink(summary.index), formatTime(summary.time),
    createElement("span", { class: "badges", title: formatCause(summary) }, createBadge(summary.outcome),
      harmfulIndexes.includes(summary.index) && createBadge("labelled_harmful"), ...(marks[summary.index] ?? []).map(createBadge), summary.waived_lineage && createBadge("waived")),
    renderSubject(summary), renderName(summary.domain), renderName(summary.caller ? `${summary.caller} via ${summary.client}` : summary.client),
    summary.total_weight > 0 && drawTally(summary),
  ]);
  const headings = ["Entry", "Time (UTC)", "Outcome", "Change", "Domain", "Client", "Votes"];
  return createElement("section", { class: "card" }, rows.length > 0 ? createTable("entries", headings, rows) : createNote(emptyText));
}

/**
 * Returns the links to the latest page and to the next older one.
 * @param {string} section
 * @param {URLSearchParams} parameters
 * @param {number} olderEndIndex 0 if there is no older page.
 */
function renderPager(section, parameters, olderEndIndex) {
  return createElement("p", { class: "pager" },
    parameters.has("before") && createPageLink("← Latest", section, parameters, "before", undefined),
    olderEndIndex > 0 && createPageLink("Older →", section, parameters, "before", olderEndIndex));
}

/**
 * @param {LogPage} page
 * @param {URLSearchParams} parameters
 */
export function renderLog(page, parameters) {
  if (page.gap && page.rows.length === 0) {
    return [createNotice(page.gap)];
  }
  return [
    page.gap && createNotice(page.gap),
    page.rows.length > 0 && createNote(`Entries ${formatNumber(page.first_index)} to ${formatNumber(page.end_index - 1)}, verified against quorum-signed checkpoints and the commit rule.`),
    renderEntries([...page.rows].reverse(), "No entries yet.", page.harmful_indexes, page.marks),
    renderPager("log", parameters, page.first_index),
  ];
}

/**
 * @param {EscalationsPage} page
 * @param {URLSearchParams} parameters
 */
export function renderEscalations({ groups, gap, rows, harmful_indexes: harmfulIndexes, marks, older_count: olderCount, commands }, parameters) {
  if (groups === null) {
    return [createNotice(gap), createNote("The list needs a quorum. Search for the outcome escalated instead.")];
  }
  const groupRows = groups.map((group) => [
    createElement("a", { href: `#/escalations?group=${group.group}` }, `${formatNumber(group.indexes.length)} open`),
    renderName(formatCause(group)), renderName(group.domain), renderName(group.client), renderName(group.plan), formatTime(group.oldest_time),
  ]);
  return [
    gap && createNotice(gap),
    createNote(`${formatNumber(groups.flatMap((group) => group.indexes).length)} open${parameters.has("group") ? " in this group" : ""}, as more validators than may lie confirm.`),
    groups.length > 0 && createCard("Groups", createTable("groups", ["Group", "Cause", "Domain", "Client", "Plan", "Oldest (UTC)"], groupRows)),
    commands && createCommandsCard(commands),
    renderEntries([...rows].reverse(), groups.length > 0 ? `None of them precedes entry ${parameters.get("before")}.` : "No open escalations.", harmfulIndexes, marks),
    renderPager("escalations", parameters, olderCount > 0 ? rows[0].index : 0),
  ];
}
