// Builds elements. Strings become text nodes only: nothing on this page is parsed as HTML.

/** @typedef {Node | string | number | false | null | undefined} Child */

/**
 * Makes control and formatting characters visible, so that text cannot reorder or hide its neighbors.
 * @param {string} text
 */
function escapeInvisible(text) {
  return text.replaceAll("\r\n", "\n").replace(/(?![\n\t])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children Those that are false, null or undefined are omitted.
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, escapeInvisible(String(value)));
  }
  for (const child of children) {
    if (child instanceof Node) {
      element.append(child);
    } else if (typeof child === "string" || typeof child === "number") {
      element.append(escapeInvisible(String(child)));
    }
  }
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} className
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(className, headings, rows) {
  return createElement("table", { class: className },
    createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))))));
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), ...children);
}

/** @param {string} state An outcome, a verdict or a state from one of the API's enumerations. */
export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, formatEnum(state));
}

/** @param {Child[]} children */
export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** @param {Child[]} children */
export function createNotice(...children) {
  return createElement("p", { class: "notice" }, ...children);
}

/** @param {number} index */
export function createEntryLink(index) {
  return createElement("a", { href: `#/entries/${index}` }, `#${index}`);
}

/**
 * Returns a link to a section with one of its parameters replaced, or removed if index is undefined.
 * @param {string} text
 * @param {string} section
 * @param {URLSearchParams} parameters
 * @param {string} name
 * @param {number | undefined} index
 */
export function createPageLink(text, section, parameters, name, index) {
  const changed = new URLSearchParams(parameters);
  changed.delete(name);
  if (index !== undefined) {
    changed.set(name, String(index));
  }
  return createElement("a", { href: `#/${section}?${changed}` }, text);
}

/** @param {string[]} commands */
export function createCommandsCard(commands) {
  return createCard("Resolve", ...commands.map((command) => createElement("pre", { class: "command" }, command)),
    createNote("A command writes a draft. Each operator then runs declog governance sign on it, and one runs declog governance submit."));
}

/** @param {string} name */
export function formatEnum(name) {
  return name.replaceAll("_", " ");
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US");
}

/** @param {string} time RFC 3339, in UTC. */
export function formatTime(time) {
  return time.slice(0, 19).replace("T", " ");
}

/**
 * Navigates to fragment, and fetches its view again if that is already shown.
 * @param {string} fragment
 */
export function openView(fragment) {
  const previousFragment = location.hash;
  location.hash = fragment;
  if (location.hash === previousFragment) {
    dispatchEvent(new HashChangeEvent("hashchange"));
  }
}
