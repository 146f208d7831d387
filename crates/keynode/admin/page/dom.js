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
 * Leaves unchanged content alone, so that focus and selected text outlast a refresh.
 * @param {string} id
 * @param {...Child} children
 */
export function show(id, ...children) {
  const [place, next] = [byId(id), element("div", {}, ...children)];
  if (place.innerHTML !== next.innerHTML) place.replaceChildren(...next.childNodes);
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

/** @param {string} rfc3339 */
export const time = (rfc3339) => rfc3339.slice(0, 19).replace("T", " ");
