import { createBadge, createCard, createElement, createEntryLink, createNote, createTable } from "./dom.js";

/** @param {ReportCell} cell */
function renderCell({ text, indexes = [] }) {
  return createElement("span", {}, text, ...indexes.flatMap((index) => [" ", createEntryLink(index)]));
}

/** @param {ReportSection} section */
function renderSection(section) {
  return createCard(section.title,
    section.state && createElement("p", { class: "reason" }, createBadge(section.state), " ", section.summary),
    createTable("lineages", section.headings, section.rows.map((row) => row.map(renderCell))),
    ...(section.notes ?? []).map((note) => createNote(note)),
    createNote(section.verified ? "Computed from verified entries." : "Computed from the validators' own statements, which cannot be verified."));
}

/** @param {ReportPage} report */
export function renderReport(report) {
  return [createNote(`The report covers ${report.period}.`), createElement("div", { id: "report" }, ...report.sections.map(renderSection))];
}
