// The editor, and what happens when a question is asked.

import { ask, call, forgetSession } from "./api.js";
import { showChart } from "./chart.js";
import { byId, html } from "./dom.js";
import { examples } from "./examples.js";
import { watchCluster } from "./map.js";
import { explain, showResult } from "./result.js";
import { tableSizes, watchRunning } from "./running.js";
import { showTree } from "./tree.js";

const IN_DOUBT = "If it is a write, it may or may not take effect. Look before you repeat it.";

const editor = byId("sql");
let running;

async function run(sql = editor.value) {
  if (!sql.trim()) return;
  editor.value = sql;
  sessionStorage.setItem("sql", sql);
  running?.abort();
  const mine = (running = new AbortController());
  const asOf = byId("as-of").value;
  showBusy(true);
  try {
    const options = { on_unreachable: byId("on-unreachable").value, as_of: asOf ? +asOf : undefined };
    const answer = await ask({ sql, trace: true, ...options }, mine.signal);
    byId("answer").hidden = false;
    showResult(answer);
    showChart(sql, answer);
    showTree(answer.stats.tree);
    if (!answer.columns.length) showTables();
  } catch (error) {
    // Only an error that the gateway has given says what became of the statement.
    const inDoubt = new Error(`${mine.signal.aborted ? "cancelled" : error.message}. ${IN_DOUBT}`);
    if (running === mine) showError(error.code && !mine.signal.aborted ? error : inDoubt, sql);
  }
  if (running === mine) showBusy(false);
}

function showBusy(isBusy) {
  byId("cancel").hidden = !isBusy;
  byId("error").hidden ||= isBusy;
  document.body.setAttribute("aria-busy", isBusy);
}

/** The last answer goes, so that it cannot be taken for this question's. */
function showError(error, sql) {
  const anew = html(
    "button",
    { click: () => (forgetSession(), run()) },
    "Begin a new session, which may see less",
  );
  byId("error").replaceChildren(...explain(error, sql), error.code === "would_go_backwards" ? anew : "");
  byId("error").hidden = false;
  byId("answer").hidden = true;
  byId("tree").replaceChildren();
}

async function showTables() {
  const { tables } = await call("v1/tables").catch((error) => (showError(error, ""), {}));
  if (!tables) return;
  const suggest = (table) => {
    const button = ([title, sql]) => html("button", { click: () => run(sql) }, title);
    byId("examples").replaceChildren(...examples(table).map(button));
    editor.value ||= examples(table)[0][1];
  };
  const column = ({ name, type }) => html("li", {}, name, html("span", { class: "quiet" }, type));
  const entry = (table, nth) =>
    html(
      "details",
      {
        name: "table",
        ...(nth === 0 && { open: "" }),
        toggle: ({ target }) => target.open && suggest(table),
      },
      html("summary", {}, table.name, html("span", { class: "quiet", "data-table": table.name })),
      html("ul", {}, table.columns.map(column)),
    );
  const advice = html(
    "p",
    { class: "quiet" },
    "None yet. Make one with ",
    html("code", {}, "tallyfold load --create TABLE FILE"),
  );
  byId("examples").replaceChildren();
  byId("tables").replaceChildren(...(tables.length ? tables.map(entry) : [advice]));
  const sizes = await tableSizes();
  for (const label of document.querySelectorAll("[data-table]"))
    label.textContent = sizes.get(label.dataset.table) ?? "";
}

editor.value = sessionStorage.getItem("sql") ?? "";
editor.onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) run();
};
byId("run").onclick = () => run();
byId("cancel").onclick = () => running.abort();
showTables();
watchCluster();
watchRunning();
