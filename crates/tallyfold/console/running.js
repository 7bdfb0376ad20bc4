// The statements that run at any gateway, each with a button that stops it. The gateway shows a token
// only its own, unless it is an admin's.

import { call } from "./api.js";
import { byId, bytes, count, html, whileShown } from "./dom.js";

const PAUSE_MS = 2000;
/** The longest-running come first. The mark keeps this very query, and other consoles', off the list. */
const RUNNING = `/* console */ SELECT pid, gateway, token, state, elapsed_ms, bytes_moved, sql FROM system.queries
  WHERE sql NOT LIKE '/* console */%' ORDER BY elapsed_ms DESC LIMIT 20`;

const rowsOf = async (sql) => (await call("v1/query", { sql })).rows;

export async function watchRunning() {
  for (;;) {
    await look();
    await whileShown(PAUSE_MS);
  }
}

async function look() {
  const rows = await rowsOf(RUNNING).catch((error) => error);
  const words = rows instanceof Error ? rows.message : !rows.length && "Nothing just now.";
  byId("running").replaceChildren(...(words ? [html("p", { class: "quiet" }, words)] : rows.map(entry)));
}

function entry([pid, gateway, token, state, elapsedMs, bytesMoved, sql]) {
  const stop = async ({ target }) => {
    target.disabled = true;
    await rowsOf(`/* console */ SELECT pg_cancel_backend(${+pid})`).catch(() => {});
    look();
  };
  const facts = [gateway, token, `${state} for ${(elapsedMs / 1000).toFixed(1)} s`, bytes(bytesMoved)];
  return html(
    "div",
    { class: "statement" },
    html("code", { title: sql }, sql),
    html("button", { click: stop }, "Stop"),
    html("small", { class: "quiet" }, facts.filter(Boolean).join(" · ")),
  );
}

/** Each table's rows and bytes in words, by its name. A token that may not see them gets none. */
export async function tableSizes() {
  const rows = await rowsOf("/* console */ SELECT name, rows, bytes FROM system.tables").catch(() => []);
  const words = (rows, size) => [rows !== null && count(rows, "row"), size !== null && bytes(size)];
  return new Map(rows.map(([name, ...sizes]) => [name, words(...sizes).filter(Boolean).join(", ")]));
}
