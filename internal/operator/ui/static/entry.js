import { drawTally } from "./charts.js";
import { createBadge, createCard, createCommandsCard, createElement, createEntryLink, createNote, createNotice, createTable, formatEnum, formatNumber, formatTime } from "./dom.js";

/** @type {Record<ValidatorVote["state"], { symbol: string, label: string }>} */
const VOTE_STATES = {
  endorse: { symbol: "✓", label: "endorses" },
  reject: { symbol: "✕", label: "rejects" },
  abstain: { symbol: "–", label: "abstains" },
  unconfirmed: { symbol: "?", label: "citations not confirmed" },
  missing: { symbol: "", label: "no vote before the decision" },
  outside_panel: { symbol: "·", label: "outside the panel" },
  quarantined: { symbol: "q", label: "quarantined" },
};

/** @param {ValidatorVote} vote */
function renderVote(vote) {
  const { symbol, label } = VOTE_STATES[vote.state];
  const isIgnored = !vote.counted && vote.state !== "outside_panel";
  const title = `${vote.validator}: ${label}${vote.reason ? ` (${formatEnum(vote.reason)})` : ""}${isIgnored ? ", not counted" : ""}`;
  return createElement("span", { class: `vote ${vote.state}${isIgnored ? " ignored" : ""}`, role: "img", title }, symbol);
}

/** @param {EntryDetail} entry */
function renderGrid(entry) {
  const isObserved = entry.outcome === "observed"; // It has no threshold, minimums or budgets.
  /** @param {"endorsing" | "rejecting" | "weight"} name */
  const sumWeights = (name) => entry.votes.reduce((sum, votes) => sum + votes[name], 0);
  const figures = isObserved ? [["endorse", sumWeights("endorsing")], ["reject", sumWeights("rejecting")], ["total weight", sumWeights("weight")]]
    : [["endorse", entry.endorsing_weight], ["threshold", entry.threshold], ["reject", entry.rejecting_weight], ["total weight", entry.total_weight]];
  const lineages = [...new Set(entry.validators.map((vote) => vote.lineage))].sort();
  const rows = lineages.map((name) => {
    const weights = entry.votes.find((votes) => votes.lineage === name);
    const isWaived = entry.waived_lineage === name;
    const isOverBudget = entry.escalation_reason !== undefined && weights !== undefined && weights.rejecting > weights.rejection_budget;
    return [
      createElement("span", { class: entry.lineages?.includes(name) ? "concerned" : "" }, name),
      createElement("div", { class: "votes" }, ...entry.validators.filter((vote) => vote.lineage === name).map(renderVote)),
      weights && createElement("span", { class: entry.outcome === "escalated" && !isWaived && weights.endorsing < weights.minimum ? "concerned" : "" },
        `${formatNumber(weights.endorsing)} / ${isWaived ? "waived" : formatNumber(isObserved ? weights.weight : weights.minimum)}`),
      weights && createElement("span", { class: isOverBudget ? "concerned" : "" }, `${formatNumber(weights.rejecting)} / ${formatNumber(isObserved ? weights.weight : weights.rejection_budget)}`),
    ];
  });
  const legend = Object.entries(VOTE_STATES)
    .filter(([state]) => entry.validators.some((vote) => vote.state === state))
    .map(([state, { symbol, label }]) => createElement("span", {}, createElement("i", { class: `vote ${state}` }, symbol), label));
  return createCard(entry.panel_size ? `Votes of a panel of ${entry.panel_size}` : "Votes",
    createElement("div", { class: "figures" },
      ...figures.map(([label, weight]) => createElement("span", {}, createElement("b", {}, formatNumber(Number(weight))), label))),
    isObserved ? createNote("The domain was observed, so gateways pass its calls whatever the votes.") : drawTally(entry),
    createTable("grid", ["Lineage", "Validators", ...(isObserved ? ["Endorse / weight", "Reject / weight"] : ["Endorse / minimum", "Reject / budget"])], rows),
    createElement("div", { class: "legend" }, ...legend));
}

/** @param {Citation} citation */
function renderCitation(citation) {
  const source = [citation.item_name ?? `item ${citation.item}`, citation.location && `at ${citation.location}`, citation.attestor && `signed by ${citation.attestor}`];
  const voteCount = citation.validators.length;
  return createElement("details", { class: `citation ${citation.verdict}` },
    createElement("summary", {},
      createBadge(citation.verdict), createElement("b", {}, citation.obligation ?? "the change"),
      createElement("span", { class: "muted source" }, citation.item === 0 ? "no item supports it; its objection has the cause" : source.filter(Boolean).join(" ")),
      createElement("span", { class: "muted count" }, `${voteCount} ${voteCount === 1 ? "vote" : "votes"}`)),
    citation.excerpt !== undefined && createElement("pre", {}, citation.excerpt),
    citation.truncated && createNote("Truncated; declog evidence has the whole item."),
    createNote(`Cited by ${citation.lineages.join(", ")}`));
}

/** @param {EntryDetail["objections"][number]} objection */
function renderObjection(objection) {
  return createElement("div", { class: "objection" }, createElement("b", {}, `${objection.validator_count} rejecting: `), objection.cause,
    objection.rationale && createNote(`A judge's rationale: ${objection.rationale}`));
}

/** @param {Citation[]} citations Rejections come first. */
function renderCitations(citations) {
  const elements = citations.map(renderCitation);
  elements.forEach((element, index) => {
    element.open = index === 0 || citations[index].verdict === "reject";
  });
  return createCard("Cited evidence", ...elements);
}

/** @param {EvidenceItem[]} items */
function renderUncitedEvidence(items) {
  return createCard("Evidence that no vote cites", ...items.map((item, index) => createElement("details", { class: "citation item", ...index === 0 && { open: "" } },
    createElement("summary", {}, createElement("b", {}, item.kind),
      createElement("span", { class: "muted source" }, `${item.name}, ${item.attestor ? `with an attestation in the name of ${item.attestor}` : "not attested"}`)),
    createElement("pre", {}, item.excerpt),
    item.truncated && createNote("Truncated; declog evidence has the whole item."))));
}

/** @param {Summary} summary A later entry that concerns the one shown. */
function renderReference(summary) {
  return createElement("p", { class: "reference" }, createBadge(summary.outcome), " in ", createEntryLink(summary.index), `: ${summary.reason}`);
}

/** @param {NonNullable<Summary["claim"]>} claim */
function renderClaim({ claim_id: claimId, entry_indexes: entryIndexes, note }) {
  return createCard("Claim",
    entryIndexes && createElement("p", { class: "claim" }, "Concerns ", ...entryIndexes.flatMap((index) => [createEntryLink(index), " "])),
    note && createElement("pre", {}, note), createNote("Claim ID ", createElement("code", {}, claimId)));
}

/**
 * Fetches the rationales on request, because that needs the signed ballots and one call to each voter.
 * @param {() => Promise<Rationale[]>} fetchRationales
 */
function renderRationales(fetchRationales) {
  const button = createElement("button", { id: "rationales" }, "Show the judges' rationales");
  const content = createElement("div", {}, button);
  /** @param {Rationale} rationale */
  const renderRationale = ({ verdict, validator, lineage, text, error, awaits_dispersal }) => createElement("div", { class: `citation rationale ${verdict}` },
    createBadge(verdict), ` ${validator} (${lineage})`, error ? createNote(`Unavailable: ${error}`) : createElement("pre", {}, text),
    awaits_dispersal && createNote("The text is not yet durable."));
  button.addEventListener("click", async () => {
    content.replaceChildren(createNote("Fetching and verifying…"));
    content.replaceChildren(...await fetchRationales().then(
      (rationales) => rationales.length > 0 ? rationales.map(renderRationale) : [createNote("No vote has a rationale.")], (error) => [createNotice(error.message), button]));
  });
  return createCard("Rationales", content);
}

/** @param {NonNullable<Summary["governance"]>} action */
function renderAction({ effects, operators, escalation_index: escalationIndex }) {
  return createCard("Governance",
    createElement("pre", {}, (effects ?? []).join("\n")),
    escalationIndex !== undefined && createNote("Resolves ", createEntryLink(escalationIndex)),
    operators !== null && createNote(`Signed by ${operators.join(", ")}`));
}

/**
 * @param {EntryDetail} entry
 * @param {() => Promise<Rationale[]>} fetchRationales
 */
export function renderEntry(entry, fetchRationales) {
  const facts = [entry.domain && `domain ${entry.domain}`, entry.client && `${entry.claim ? "signed" : entry.outcome === "emergency" ? "passed" : "proposed"} by ${entry.client}`, entry.caller && `for the caller ${entry.caller}`,
    `${formatTime(entry.time)} UTC`,
    `verified against a checkpoint of ${formatNumber(entry.log_size)} entries`];
  return [
    createElement("h1", {}, createBadge(entry.outcome), entry.harmful && createBadge("labelled_harmful"), ...(entry.marks ?? []).map(createBadge), createElement("span", { class: "muted" }, `#${entry.index}`),
      createElement("span", {}, entry.change && `${entry.change.action} ${entry.change.resource}`)),
    createElement("p", { class: "reason" }, entry.reason),
    createNote(facts.filter(Boolean).join(" · ")),
    entry.resolution && renderReference(entry.resolution),
    ...(entry.execution ?? []).map(renderReference),
    ...(entry.denials ?? []).map(renderReference),
    entry.withdrawal ? createNotice(entry.withdrawal) : entry.execution?.length === 0 && createNote("Nobody has claimed this authorization."),
    entry.unusability && createNotice(entry.unusability),
    entry.restriction && createNotice("This change is restricted by ", createEntryLink(entry.restriction.index), `: ${entry.restriction.reason}`),
    entry.waived_lineage && createNotice(`Decided without the veto of ${entry.waived_lineage}, which was waived.`),
    entry.label && createNotice(`Operators labelled this ${entry.harmful ? "harmful" : "valid"} in `, createEntryLink(entry.label.index), `: ${entry.label.reason}`),
    ...(entry.warnings ?? []).map((warning) => createNotice(warning)),
    createElement("div", { class: "columns" },
      (entry.validators.length > 0 || entry.commands !== undefined) &&
        createElement("div", {}, entry.validators.length > 0 && renderGrid(entry), entry.commands && createCommandsCard(entry.commands)),
      createElement("div", {},
        entry.governance && renderAction(entry.governance),
        entry.claim && renderClaim(entry.claim),
        entry.objections.length > 0 && createCard("Objections", ...entry.objections.map(renderObjection)),
        entry.citations.length > 0 && renderCitations(entry.citations),
        entry.evidence && renderUncitedEvidence(entry.evidence),
        entry.validators.length > 0 && renderRationales(fetchRationales),
        entry.change && createCard("Change", createElement("pre", {}, entry.content), createNote("ID ", createElement("code", {}, entry.proposal_id))))),
  ];
}
