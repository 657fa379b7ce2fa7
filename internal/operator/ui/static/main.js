// Takes the token from the address, and shows the view that the fragment names.
import { renderCalibration } from "./calibration.js";
import { createBadge, createElement, createNote, createNotice, openView } from "./dom.js";
import { renderEntry } from "./entry.js";
import { renderHealth } from "./health.js";
import { renderEscalations, renderLog } from "./lists.js";
import { renderReport } from "./report.js";
import { renderSearchForm, renderSearchResults } from "./search.js";

const POLL_INTERVAL_MS = 1000;
/** Each list of escalations makes several validators order a ballot. */
const ESCALATIONS_POLL_INTERVAL_MS = 5000;
/** An entry needs several searches, and the report reads thousands of entries. */
const [DETAIL_POLL_INTERVAL_MS, REPORT_POLL_INTERVAL_MS] = [5000, 30000];
/** A request that takes longer marks its view as outdated. It continues, so that a slow response is still shown. */
const OUTDATED_TIMEOUT_MS = 5000;

const [view, errorNotice, identity, healthBanner] = ["view", "error", "identity", "health"].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));
const searchInput = /** @type {HTMLInputElement} */ (document.getElementById("search"));
/** Aborts the requests and the polling of the current view. */
let navigation = new AbortController();
let lastPointerType = "mouse";
/** The scroll position of each entry of the browser's history, by its state. A view is still empty when the browser would restore it. @type {Map<number, number>} */
const scrollPositions = new Map();
/** The state of the history's entry whose view is shown. */
let shownState = 0;

function restoreScrollPosition() {
  scrollTo(0, scrollPositions.get(shownState) ?? 0);
}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchJSON(path, signal) {
  const response = await fetch(`api/${path}`, { headers: { Authorization: `Bearer ${localStorage.getItem("token")}` }, signal });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

/** @param {unknown} error undefined hides the notice. */
function showError(error) {
  errorNotice.hidden = error === undefined;
  errorNotice.replaceChildren(createElement("span", {}, error instanceof Error && error.message));
}

/** @param {import("./dom.js").Child[]} children */
function showView(...children) {
  view.replaceChildren(createElement("div", {}, ...children));
}

/** @param {unknown} response of any view. Only an entry has evidence. */
function isRedacted(response) {
  return Object(response).redaction !== undefined;
}

/**
 * Shows a view and updates it until signal aborts.
 * An update waits while text is selected, or the pointer or the focus is in a view with links. The view is then marked as outdated.
 * A new redaction never waits, because the outdated view has the redacted evidence.
 * @param {string} title empty if the content has its own.
 * @param {string | (() => Promise<unknown>)} source the path in the API, or a function that returns each response.
 * @param {(response: any) => import("./dom.js").Child[]} render
 * @param {AbortSignal} signal
 */
async function followView(title, source, render, signal, intervalMs = POLL_INTERVAL_MS, container = view) {
  const pauseInput = createElement("input", { type: "checkbox" });
  const updateButton = createElement("button", { id: "update", disabled: "" }, "Show updates");
  const content = createElement("div");
  const outdatedMark = createElement("span", { class: "concerned", role: "status" }, "Outdated");
  /** @param {boolean} isOutdated */
  const markOutdated = (isOutdated) => {
    outdatedMark.style.visibility = isOutdated ? "visible" : "hidden";
    content.classList.toggle("outdated", isOutdated);
  };
  markOutdated(false);
  container.replaceChildren(createElement("div", { class: "heading" }, title !== "" && createElement("h1", {}, title), updateButton, createElement("label", {}, pauseInput, "Pause"), outdatedMark), content);
  let [shownText, latestText, latestResponse, hasFailed] = ["", "", undefined, false];
  let showsRedaction = false;
  const showLatest = () => {
    const isFirst = shownText === "";
    showsRedaction = isRedacted(latestResponse);
    [shownText, updateButton.disabled] = [latestText, true];
    markOutdated(false);
    content.replaceChildren(createElement("div", {}, ...render(latestResponse)));
    if (isFirst) {
      restoreScrollPosition();
    }
  };
  updateButton.addEventListener("click", showLatest);
  for (; !signal.aborted; await new Promise((resolve) => setTimeout(resolve, hasFailed ? Math.min(intervalMs, DETAIL_POLL_INTERVAL_MS) : intervalMs))) {
    const outdatedTimer = setTimeout(() => markOutdated(shownText !== ""), OUTDATED_TIMEOUT_MS);
    try {
      [latestResponse, hasFailed] = [await (typeof source === "string" ? fetchJSON(source, signal) : source()), false];
      // The checkpoint of an entry changes with each block, which is no update of that entry.
      latestText = JSON.stringify(typeof source === "string" && source.startsWith("entries/") ? { ...Object(latestResponse), log_size: 0 } : latestResponse);
      // After a tap, a touch screen keeps :hover.
      const isInUse = pauseInput.checked || content.matches(lastPointerType === "touch" ? ":focus-within:has(a)" : ":is(:hover, :focus-within):has(a)") || getSelection()?.isCollapsed === false;
      updateButton.disabled = latestText === shownText;
      const hasNewRedaction = isRedacted(latestResponse) && !showsRedaction;
      if (shownText === "" || hasNewRedaction || latestText !== shownText && !isInUse) {
        showLatest();
      }
      markOutdated(latestText !== shownText);
      showError(undefined);
    } catch (error) {
      hasFailed = true;
      markOutdated(shownText !== "");
      if (!signal.aborted) {
        showError(error);
      }
    } finally {
      clearTimeout(outdatedTimer);
    }
  }
}

/**
 * Searches once, and then updates the marks of the results. Keeps the form if the search fails, so that the user can correct it.
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
async function showSearch(parameters, signal) {
  const results = createElement("div", { id: "results" }, parameters.size > 0 && createNote("Searching and verifying…"));
  showView(createElement("h1", {}, "Search"), renderSearchForm(parameters), results);
  if (parameters.size === 0) {
    return;
  }
  const searchTime = new Date().toISOString();
  /** @type {Page} */
  let page;
  try {
    page = await fetchJSON(`search?${parameters}`, signal);
  } catch (error) {
    results.replaceChildren(createNotice(error instanceof Error && error.message));
    return;
  }
  const rowsPath = `rows?${new URLSearchParams(page.rows.map(({ index }) => ["index", String(index)]))}`;
  let requestCount = 0;
  const fetchCurrentPage = async () => {
    if (requestCount++ === 0 || page.rows.length === 0) {
      return page;
    }
    /** @type {Page} */
    const { rows, gap, harmful_indexes, marks } = await fetchJSON(rowsPath, signal);
    return { ...page, rows, gap: [page.search_gap, gap].filter(Boolean).join("; ") || undefined, harmful_indexes, marks };
  };
  await followView("", fetchCurrentPage, (current) => renderSearchResults(current, parameters, searchTime), signal, DETAIL_POLL_INTERVAL_MS, results);
}

/** @param {AbortSignal} signal */
async function showIdentity(signal) {
  /** @type {LogPage} */
  const log = await fetchJSON("log", signal);
  identity.replaceChildren(createElement("span", { title: `Log ID ${log.log_id}` }, `${log.log_name} · ${log.log_id.slice(0, 8)}`, log.simulation && createBadge("simulation")));
}

/** Shows above every view why a domain cannot commit, in one line, so that the view never moves. */
async function followHealth() {
  for (let shownText = ""; ; await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS))) {
    /** @type {HealthPage} */
    const { problems, warnings, validators = [], domains = [], slow = [] } = await fetchJSON("health", AbortSignal.timeout(10 * POLL_INTERVAL_MS))
      .catch((error) => ({ problems: [`The health of the log is unknown: ${error.message}`], warnings: [] }));
    const unreadyNames = validators.filter(({ ready }) => !ready)
      .map(({ name, lineage, endpoint }) => name ? `${name} (${lineage})` : endpoint);
    const observedNames = domains.filter(({ state }) => state === "observed").map(({ name }) => name);
    const messages = [
      ...problems,
      ...(unreadyNames.length > 0 ? [`${unreadyNames.length} of ${validators.length} validators are not ready: ${unreadyNames.join(", ")}`] : []),
      ...slow.map(({ description }) => description),
      ...(observedNames.length > 0 ? [`Gateways pass the calls of the observed domains whatever the votes: ${observedNames.join(", ")}`] : []),
      ...warnings.map((warning) => `Warning: ${warning}`),
    ];
    const state = problems.length > 0 ? "failing" : unreadyNames.length > 0 ? "degraded" : observedNames.length > 0 ? "observed"
      : slow.length > 0 ? "slow" : warnings.length > 0 ? "warning" : "healthy";
    const text = JSON.stringify([state, messages]);
    if (text !== shownText) {
      shownText = text;
      healthBanner.replaceChildren(createElement("a", { href: "#/health", title: messages.join("\n") }, createBadge(state), " ", messages.join(" · ") || "Every domain can commit."));
    }
  }
}

async function navigate() {
  const token = /^#token=(\w+)$/.exec(location.hash)?.[1];
  if (token) {
    localStorage.setItem("token", token); // All tabs of this origin, which includes the port, share it.
    history.replaceState(null, "", "#/log");
  }
  if (history.state === null) {
    history.replaceState(Math.random(), "");
  }
  shownState = history.state;
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  const { pathname, search, searchParams } = new URL(`${location.origin}/${location.hash.replace(/^#\/*/, "")}`);
  const [, section, argument = "0"] = pathname.split("/");
  for (const link of document.querySelectorAll("header nav a")) {
    link.setAttribute("aria-current", String(link.getAttribute("href") === `#/${section}`));
  }
  showError(undefined);
  showView(createNote("Fetching and verifying…"));
  try {
    await showIdentity(signal);
    if (section === "entries") {
      const path = `entries/${encodeURIComponent(argument)}`;
      await followView("", path, (entry) => renderEntry(entry, () => fetchJSON(`${path}/rationales`, signal)), signal, DETAIL_POLL_INTERVAL_MS);
    } else if (section === "search") {
      await showSearch(searchParams, signal);
    } else if (section === "health") {
      await followView("Health", "health", renderHealth, signal);
    } else if (section === "calibration") {
      await followView("", "calibration", (calibrations) => renderCalibration(calibrations, argument || "0"), signal, DETAIL_POLL_INTERVAL_MS);
    } else if (section === "report") {
      await followView("Report", "report", renderReport, signal, REPORT_POLL_INTERVAL_MS);
    } else if (section === "escalations") {
      await followView("Escalations", `escalations${search}`, (page) => renderEscalations(page, searchParams), signal, ESCALATIONS_POLL_INTERVAL_MS);
    } else if (section === "log" || section === "") {
      await followView("Log", `log${search}`, (page) => renderLog(page, searchParams), signal);
    } else {
      throw new Error(`No view has the name "${section}".`);
    }
  } catch (error) {
    if (!signal.aborted) {
      showView();
      showError(error);
    }
  }
}

searchInput.addEventListener("keydown", (event) => {
  const selector = searchInput.value.trim().replace(/^#/, "");
  if (event.key === "Enter" && selector) {
    const isEntry = /^(\d+|(sha256:)?[\da-f]{64})$/i.test(selector);
    openView(isEntry ? `#/entries/${selector}` : `#/search?${new URLSearchParams({ resource: selector.replace(/\*?$/, "*") })}`);
  }
});
addEventListener("click", (event) => {
  if (event.target instanceof Element && event.target.closest("a")?.href === location.href && !event.ctrlKey && !event.metaKey) {
    openView(location.hash);
  }
});
for (const type of /** @type {const} */ (["pointerdown", "pointermove"])) {
  addEventListener(type, (event) => {
    lastPointerType = event.pointerType;
  });
}
history.scrollRestoration = "manual";
addEventListener("hashchange", () => {
  scrollPositions.set(shownState, scrollY);
  return navigate();
});
await Promise.all([navigate(), followHealth()]);
