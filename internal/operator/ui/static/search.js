import { createElement, createEntryLink, createNote, createNotice, createPageLink, formatEnum, formatTime, openView } from "./dom.js";
import { renderEntries } from "./lists.js";

/** The text filters, each with its placeholder. */
const FILTERS = { resource: "firewall/*", action: "firewall.*", domain: "", client: "", caller: "", since: "2027-01-31", until: "2027-01-31T12:00:00Z" };
const OUTCOMES = ["committed", "refused", "escalated", "resolved_approved", "resolved_denied", "claimed", "already_claimed", "claim_denied", "applied", "failed", "unconfirmed", "queried",
  "configured", "suspended", "labelled", "redacted", "restricted", "restriction_released", "withdrawn", "emergency", "outage", "outage_ended", "waiver", "canary", "observed"];

/** @param {URLSearchParams} parameters */
export function renderSearchForm(parameters) {
  const outcomeSelect = createElement("select", { name: "outcome" },
    createElement("option", { value: "" }, "any"), ...OUTCOMES.map((value) => createElement("option", { value }, formatEnum(value))));
  outcomeSelect.value = parameters.get("outcome") ?? "";
  const waivedInput = createElement("input", { name: "waived", type: "checkbox" });
  waivedInput.checked = parameters.has("waived");
  const form = createElement("form", { class: "card filters" },
    ...Object.entries(FILTERS).map(([name, placeholder]) =>
      createElement("label", {}, name, createElement("input", { name, placeholder, value: parameters.get(name) ?? "", spellcheck: "false" }))),
    createElement("label", {}, "outcome", outcomeSelect),
    createElement("label", { class: "checkbox" }, waivedInput, "under a waiver"),
    createElement("button", {}, "Search"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const filled = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]).filter(([, value]) => value !== "");
    openView(`#/search?${new URLSearchParams([...filled, ["from", "0"]])}`);
  });
  return form;
}

/**
 * @param {Page} page
 * @param {URLSearchParams} parameters
 * @param {string} searchTime
 */
export function renderSearchResults(page, parameters, searchTime) {
  return [
    createNote(`Matches as of ${formatTime(searchTime)} UTC. Their marks are kept current; search again for later entries.`),
    page.gap && createNotice(page.gap),
    page.approval_index !== undefined &&
      createNotice("Operators approved other matching changes, first in ", createEntryLink(page.approval_index), ". List them with the outcome resolved approved."),
    renderEntries(page.rows, "No entry matches.", page.harmful_indexes, page.marks),
    createElement("p", { class: "pager" },
      page.first_index > 0 && createPageLink("← First", "search", parameters, "from", 0),
      page.end_index > 0 && createPageLink("Later →", "search", parameters, "from", page.end_index)),
    createNote("Results are in log order. Each is verified, and more validators than may lie have searched."),
  ];
}
