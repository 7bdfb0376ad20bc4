// An answer's facts, its rows, and what it lacks; or the error that came in its place.

import { byId, bytes, compact, count, html, isNumeric, percent, text } from "./dom.js";

const SHOWN_ROWS = 1000;
const SHOWN_GAPS = 8;
const SHOWN_KEYS = 8;

export function showResult(answer) {
  byId("answer").classList.toggle("partial", !answer.complete);
  byId("partial").hidden = answer.complete;
  byId("partial").replaceChildren(...(answer.complete ? [] : shortfall(answer.missing)));
  byId("facts").replaceChildren(...facts(answer));
  byId("caveats").replaceChildren(...caveats(answer).map((words) => html("p", {}, words)));
  byId("rows").replaceChildren(answer.columns.length ? table(answer) : "Done.");
}

/** What a column promises, in a few words. */
export function promise({ exact, bound }) {
  if (exact) return "exact";
  if (bound.kind === "derived") return "from estimates";
  return `±${percent(bound.epsilon)}${{ rank: " of rank", frequency: " of rows" }[bound.kind] ?? ""}`;
}

function facts({ rows, snapshot, complete, stats }) {
  const fact = (value, label) => html("div", {}, html("dt", {}, label), html("dd", {}, value));
  const saving = stats.row_bytes / stats.bytes_moved;
  const fewer = saving >= 2 && saving < Infinity ? `, ${Math.round(saving).toLocaleString("en")}× fewer` : "";
  return [
    fact(
      count(rows.length, "row"),
      stats.rows_covered ? `from ${compact(stats.rows_covered)}` : "in the answer",
    ),
    fact(`snapshot ${snapshot}`, complete ? "complete" : "PARTIAL"),
    fact(`${stats.elapsed_ms.toFixed(1)} ms`, "at the gateway"),
    fact(
      `${bytes(stats.bytes_moved)} moved`,
      stats.row_bytes ? `for ${bytes(stats.row_bytes)} of rows${fewer}` : "between nodes",
    ),
  ];
}

/** What must be known of the rows as a whole, also of a complete answer. */
function caveats(answer) {
  const losses = answer.given_up ?? [];
  const counted = losses.filter((loss) => loss.rows !== null);
  return [
    ...(answer.caveats ?? []).map((caveat) => `The rows are ${caveat.replaceAll("_", " ")}.`),
    counted.length > 0 && `It lacks ${rowsIn(counted)}, lost and given up.`,
    counted.length < losses.length && "It may lack an unknown number of writes, lost and given up.",
  ].filter(Boolean);
}

function rowsIn(gaps) {
  const rows = gaps.reduce((sum, gap) => sum + (gap.rows ?? gap.rows_at_most), 0);
  return `${gaps.some((gap) => gap.rows_at_most) ? "up to " : ""}${count(rows, "row")}`;
}

function shortfall(missing) {
  const gap = ({ table, partition, after, times, cluster_by: keys, ...amount }) =>
    html(
      "li",
      {},
      `Partition ${partition} of ${table}: ${rowsIn([amount])} after snapshot ${after}`,
      times && `, from ${times.first} to ${times.last}`,
      keys &&
        `, of ${keys.slice(0, SHOWN_KEYS).map(text).join(", ")}${keys.length > SHOWN_KEYS ? ", …" : ""}`,
    );
  const more = missing.length > SHOWN_GAPS && html("li", {}, `and ${missing.length - SHOWN_GAPS} more`);
  return [
    html("strong", {}, `Partial answer: it lacks ${rowsIn(missing)}, out of reach`),
    html("ul", {}, missing.slice(0, SHOWN_GAPS).map(gap), more),
  ];
}

function table({ columns, rows }) {
  const kinds = columns.map((column) => (isNumeric(column) ? "number" : ""));
  const heading = (column, at) =>
    html(
      "th",
      { class: kinds[at], title: column.type },
      column.name,
      html("small", { class: column.exact ? "" : "estimate" }, promise(column)),
    );
  const cell = (value, at) =>
    html("td", { class: value === null ? `${kinds[at]} quiet` : kinds[at] }, text(value, columns[at].type));
  return html(
    "table",
    {},
    rows.length > SHOWN_ROWS &&
      html("caption", {}, `The first ${SHOWN_ROWS.toLocaleString("en")} of ${count(rows.length, "row")}`),
    html("thead", {}, html("tr", {}, columns.map(heading))),
    html(
      "tbody",
      {},
      rows.slice(0, SHOWN_ROWS).map((row) => html("tr", {}, row.map(cell))),
    ),
  );
}

/** The message, and the line of `sql` that it blames with the word marked. */
export function explain(error, sql) {
  const [place = "", line, column] = /^line (\d+), column (\d+): /.exec(error.message) ?? [];
  const parts = [html("strong", {}, error.message.slice(place.length))];
  if (place) {
    const letters = [...(sql.split("\n")[line - 1] ?? "")];
    const [, word, after] = /^([\p{L}\p{N}_]+|'[^']*'?|"[^"]*"?|.?)(.*)$/su.exec(
      letters.slice(column - 1).join(""),
    );
    parts.push(
      html("pre", {}, `${line} | `, letters.slice(0, column - 1).join(""), html("mark", {}, word), after),
    );
  }
  return parts;
}
