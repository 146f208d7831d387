// Building elements and wording figures. Text is only ever added as text nodes, never as markup.

/** @typedef {Node | string} Child */

/** @param {string} id */
export function byId(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...Child} children
 */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/**
 * Changes only what differs, so that focus and selected text outlast a refresh.
 * @param {string} id
 * @param {...Child} children
 */
export const show = (id, ...children) => updateChildren(byId(id), element("div", {}, ...children));

/** @type {(place: Element, model: Element) => void} */
function updateChildren(place, model) {
  const [present, wanted] = [[...place.childNodes], [...model.childNodes]];
  for (const extra of present.slice(wanted.length)) extra.remove();
  for (const [index, next] of wanted.entries()) {
    const old = present[index];
    if (!old) place.append(next);
    else if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (old instanceof Element && next instanceof Element) update(old, next);
    else if (old.nodeValue !== next.nodeValue) old.nodeValue = next.nodeValue;
  }
}

/** @type {(old: Element, next: Element) => void} */
function update(old, next) {
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  if (old instanceof HTMLElement && next instanceof HTMLElement) old.onclick = next.onclick;
  updateChildren(old, next);
}

/**
 * @param {string[]} head
 * @param {Child[][]} rows
 * @param {string} whenEmpty
 */
export function table(head, rows, whenEmpty) {
  if (rows.length === 0) return element("p", { className: "muted" }, whenEmpty);
  /** @type {(tag: "th" | "td", cells: Child[]) => HTMLElement} */
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, row("th", head), ...rows.map((cells) => row("td", cells)));
}

/**
 * A small file is saved before the second click of a double click comes.
 * @type {(action: () => unknown) => (click: MouseEvent) => void}
 */
export const onFirstClick = (action) => (click) => void (click.detail < 2 && action());

/** @type {(text: string, tone: Tone) => HTMLElement} */
export const badge = (text, tone) => element("span", { className: `badge ${tone}` }, text);

/**
 * Sets what is between backticks as a command. A backtick in a quoted name does not end it.
 * @param {string} text
 */
export const withCommands = (text) =>
  text.split(/`((?:'[^']*'|\\'|[^`])*)`/).map((part, i) => (i % 2 ? element("code", {}, part) : part));

/**
 * A name as a shell must be given it.
 * @param {string} name
 */
export const quoted = (name) => (/^[\w./@-]+$/.test(name) ? name : `'${name.replaceAll("'", "'\\''")}'`);

/**
 * A line that is safe for a terminal. JSON itself lets DEL and the C1 controls through.
 * @param {object} value
 */
export const jsonLine = (value) =>
  `${JSON.stringify(value).replace(/\p{Cc}/gu, (control) => `\\u00${control.charCodeAt(0).toString(16)}`)}\n`;

/** @param {number} count */
export function bytes(count) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${Number((count / 1000 ** power).toFixed(1))} ${units[power]}`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number} ms */
export const milliseconds = (ms) => `${Number(ms.toFixed(ms < 100 ? 1 : 0))} ms`;

/** @type {(count: number, noun: string) => string} */
export const counted = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

/** @param {string} rfc3339 */
export const time = (rfc3339) => rfc3339.slice(0, 19).replace("T", " ");
