// Takes the token from the address, and shows the view that the fragment names.
import { renderCalibration } from "./calibration.js";
import { createBadge, createElement, createNote, createNotice } from "./dom.js";
import { renderEntry } from "./entry.js";
import { renderEscalations, renderLog } from "./lists.js";

const POLL_INTERVAL_MS = 1000;

const [view, errorNotice, identity, healthBanner] = ["view", "error", "identity", "health"].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));
const searchInput = /** @type {HTMLInputElement} */ (document.getElementById("search"));
/** Aborts the requests and the polling of the current view. */
let navigation = new AbortController();

/**
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchJSON(path, signal) {
  const response = await fetch(`api/${path}`, { headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` }, signal });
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

/**
 * Shows a list and renders it again whenever the log grows, until signal aborts.
 * @template {Page<unknown>} T
 * @param {string} title
 * @param {string} path
 * @param {(page: T) => Node[]} render
 * @param {AbortSignal} signal
 */
async function followList(title, path, render, signal) {
  const pauseInput = createElement("input", { type: "checkbox" });
  const list = createElement("div");
  showView(createElement("div", { class: "heading" }, createElement("h1", {}, title), createElement("label", {}, pauseInput, "Pause")), list);
  for (let shownState = ""; !signal.aborted; await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS))) {
    try {
      /** @type {T} */
      const page = await fetchJSON(path, signal);
      const state = `${page.end_index} ${page.gap}`;
      if (state !== shownState && !pauseInput.checked) {
        shownState = state;
        const isUnknown = page.gap && page.rows.length === 0;
        list.replaceChildren(createElement("div", {}, page.gap && createNotice(page.gap), ...(isUnknown ? [] : render(page))));
      }
      showError(undefined);
    } catch (error) {
      if (!signal.aborted) {
        showError(error);
      }
    }
  }
}

/** @param {AbortSignal} signal */
async function showIdentity(signal) {
  /** @type {LogPage} */
  const log = await fetchJSON("log", signal);
  identity.replaceChildren(createElement("span", { title: `Log ID ${log.log_id}` }, `${log.log_name} · ${log.log_id.slice(0, 8)}`, log.simulation && createBadge("simulation")));
}

/** Shows above every view why a domain cannot commit. */
async function followHealth() {
  for (let shownText = ""; ; await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS))) {
    /** @type {HealthPage} */
    const { problems, warnings } = await fetchJSON("health", AbortSignal.timeout(10 * POLL_INTERVAL_MS))
      .catch((error) => ({ problems: [`The health of the log is unknown: ${error.message}`], warnings: [] }));
    const text = JSON.stringify([problems, warnings]);
    if (text !== shownText) {
      shownText = text;
      healthBanner.replaceChildren(...problems.map((problem) => createNotice(problem)), ...warnings.map((warning) => createNote(`Warning: ${warning}`)));
    }
  }
}

async function navigate() {
  const token = /^#token=(\w+)$/.exec(location.hash)?.[1];
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", "#/log");
  }
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  const [, section = "log", argument = "0"] = location.hash.split("/");
  for (const link of document.querySelectorAll("header nav a")) {
    link.setAttribute("aria-current", String(link.getAttribute("href") === `#/${section}`));
  }
  showError(undefined);
  showView(createNote("Fetching and verifying…"));
  try {
    await showIdentity(signal);
    if (section === "entries") {
      showView(...renderEntry(await fetchJSON(`entries/${encodeURIComponent(argument)}`, signal)));
    } else if (section === "calibration") {
      showView(...renderCalibration(await fetchJSON("calibration", signal), Number(argument)));
    } else if (section === "escalations") {
      await followList("Escalations", "escalations", renderEscalations, signal);
    } else {
      await followList("Log", "log", renderLog, signal);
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
    location.hash = `#/entries/${selector}`;
  }
});
addEventListener("hashchange", navigate);
await Promise.all([navigate(), followHealth()]);
