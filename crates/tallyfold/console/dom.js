// Making elements, and writing numbers. Data only ever becomes a text node or an attribute's value.

export const byId = (id) => document.getElementById(id);

/** Children that are null or false are left out. */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const count = (number, one, many = `${one}s`) =>
  `${number.toLocaleString("en")} ${number === 1 ? one : many}`;

export const compact = new Intl.NumberFormat("en", { notation: "compact" }).format;

export const percent = (share) => `${+(share * 100).toPrecision(6)}%`;

export function bytes(number) {
  const power = Math.max(0, Math.min(5, Math.floor(Math.log10(number + 0.5) / 3)));
  return `${+(number / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

/** Any value of an answer. Only the name of its type has the fields of a record in their order. */
export function text(value, type) {
  if (value === null) return "NULL";
  if (Array.isArray(value)) return `[${value.map((item) => text(item, type)).join(", ")}]`;
  if (typeof value !== "object") return `${value}`;
  const words = type.split(/[ (]/);
  const names = Object.keys(value).sort((one, other) => words.indexOf(one) - words.indexOf(other));
  return `(${names.map((name) => text(value[name], type)).join(", ")})`;
}

export const isNumeric = (column) => /^(INT|BIGINT|DECIMAL\(.*\)|DOUBLE PRECISION)$/.test(column.type);

export const isWallClock = (column) => column.type === "TIMESTAMP WITHOUT TIME ZONE";

export const isTime = (column) => /^(TIMESTAMP|DATE)$/.test(column.type) || isWallClock(column);

/** Waits so long, and then for as long as the tab is hidden. */
export async function whileShown(pauseMs) {
  await new Promise((resume) => setTimeout(resume, pauseMs));
  if (document.hidden)
    await new Promise((resume) => document.addEventListener("visibilitychange", resume, { once: true }));
}
