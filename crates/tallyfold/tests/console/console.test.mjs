// The console in headless Chromium, against real clusters. Needs `chromium` on the PATH (or $CHROMIUM),
// `npm install` in this folder, and a built binary (target/debug/tallyfold, or $TALLYFOLD).

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const BINARY =
  process.env.TALLYFOLD ?? fileURLToPath(new URL("../../../../target/debug/tallyfold", import.meta.url));
const CHROMIUM = process.env.CHROMIUM ?? `${execFileSync("which", ["chromium"])}`.trim();
const MARKUP = "<img src=x onerror=alert(1)>";

const tallyfold = (args, input) => `${execFileSync(BINARY, args, { input })}`;

/** A cluster and a page, which last as long as the test. Any script error or foreign request fails it. */
async function open(t, scheme, ...flags) {
  const dir = mkdtempSync(`${tmpdir()}/tallyfold-console-`);
  const browser = await chromium.launch({ executablePath: CHROMIUM });
  const mishaps = [];
  t.after(async () => {
    await browser.close();
    tallyfold(["cluster", "down", "--dir", dir]);
    rmSync(dir, { recursive: true });
    assert.deepEqual(mishaps, []);
  });
  tallyfold(["cluster", "up", "--dir", dir, ...flags]);
  const { nodes } = JSON.parse(readFileSync(`${dir}/cluster.json`));
  const url = `${scheme}://${nodes[0].http}`;
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => mishaps.push(error));
  page.on("request", (request) => request.url().startsWith(url) || mishaps.push(request.url()));
  page.on("console", (message) => /Content Security/.test(message.text()) && mishaps.push(message.text()));
  // Keeps the chart's data where the test can read it.
  await page.addInitScript(() =>
    addEventListener(
      "load",
      () => (uPlot = new Proxy(uPlot, { construct: (Plot, args) => (window.plot = new Plot(...args)) })),
    ),
  );
  const ask = async (sql) => {
    await page.fill("#sql", sql);
    await page.press("#sql", "Control+Enter");
    await page.waitForSelector("body[aria-busy=false]");
  };
  return { dir, nodes, url, page, ask };
}

test("an analyst's visit", async (t) => {
  const { nodes, url, page, ask } = await open(t, "http", "--nodes", "12", "--set", "fan_in=2");
  const options = "time_column = 'ts', cluster_by = 'zone', placement = 'scattered'";
  tallyfold([
    "sql",
    "--url",
    url,
    "-c",
    `CREATE TABLE t (id BIGINT, zone TEXT, ts TIMESTAMP, kwh INT, "${MARKUP}" INT) WITH (${options})`,
  ]);
  for (let seq = 0; seq < 40; seq++) {
    const row = (_, n) =>
      `${seq * 100 + n},${seq % 2 ? MARKUP : "b"},2026-01-01T0${seq % 4}:00:00Z,${n + 1}\n`;
    const body = `id,zone,ts,kwh\n${Array.from({ length: 100 }, row).join("")}`;
    assert.ok(
      (
        await fetch(`${url}/v1/tables/t/batches/p/${seq}`, {
          method: "PUT",
          headers: { "content-type": "text/csv" },
          body,
        })
      ).ok,
    );
  }
  await page.goto(url);

  await t.test("every example runs", async () => {
    await page.waitForSelector("#examples button >> nth=3");
    for (const example of await page.$$("#examples button")) {
      await example.click();
      await page.waitForSelector("body[aria-busy=false]");
      assert.ok(await page.isVisible("#rows td"), await page.textContent("#error"));
    }
  });

  await t.test("data is shown as it is, and never as markup", async () => {
    await ask(
      `SELECT zone, 9007199254740993 + count("${MARKUP}") AS "${MARKUP}" FROM t GROUP BY 1 ORDER BY 1`,
    );
    assert.deepEqual(await page.locator("#rows td").allTextContents(), [
      MARKUP,
      "9007199254740993",
      "b",
      "9007199254740993",
    ]);
    assert.equal(await page.locator("img").count(), 0);
    await ask(`SELECT '${MARKUP}',\n sum(kwj) FROM t`);
    assert.equal(await page.textContent("#error mark"), "kwj");
    assert.match(await page.textContent("#error"), /did you mean "kwh"/);
    assert.ok(await page.isHidden("#answer"));
  });

  await t.test("a wall-clock time is drawn as its clock shows it, and not called UTC", async () => {
    await ask("SELECT ts AT TIME ZONE 'Europe/Zurich', sum(kwh) FROM t GROUP BY 1 ORDER BY 1");
    assert.equal(await page.textContent("#rows td"), "2026-01-01T01:00:00");
    assert.deepEqual(await page.evaluate(() => [plot.series[0].label, plot.data[0][0] * 1000]), [
      "Wall clock",
      Date.UTC(2026, 0, 1, 1),
    ]);
  });

  await t.test("the fields of a record keep their order", async () => {
    await ask("SELECT approx_top_k(kwh, 1), ROW(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) FROM t WHERE kwh = 71");
    assert.deepEqual(await page.locator("#rows td").allTextContents(), [
      "[(71, 40)]",
      "(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)",
    ]);
  });

  await t.test("the bands hold the true values", async () => {
    await ask(
      "SELECT ts, approx_count_distinct(id), approx_quantile(abs(kwh), 0.505) AS q FROM t GROUP BY 1",
    );
    const holds = async (truth) => {
      const [, , lows, highs] = await page.evaluate(() => plot.data);
      assert.equal(lows.length, 4);
      assert.ok(
        lows.every((low, at) => 0.9 * truth < low && low <= truth && truth <= highs[at] && low < highs[at]),
        `${lows} ${highs}`,
      );
    };
    await holds(1000);
    await page.click("#measures button:text-is('q')");
    await page.waitForSelector("#band:has-text('two more questions')");
    await holds(51);
  });

  await t.test("the tree shows every byte of the trace", async () => {
    const answering = page.waitForResponse((it) => it.request().postData()?.includes("id * 3"));
    await ask("SELECT sum(id * 3) FROM t");
    const { tree } = (await (await answering).json()).stats;
    const drawn = await page.$$eval("#tree .edge", (edges) =>
      edges.reduce((sum, edge) => sum + +edge.dataset.bytes, 0),
    );
    assert.ok(tree.some((edge) => edge.level === 2));
    assert.equal(
      drawn,
      tree.reduce((sum, edge) => sum + edge.bytes, 0),
    );
  });

  await t.test("a table has its size, and a statement at another gateway can be stopped", async () => {
    await page.waitForSelector("#tables summary:has-text('4,000 rows')");
    const sql = `SELECT count(*) AS "${MARKUP}" FROM generate_series(1, 1000000000000) g(n) WHERE n % 7 = 9`;
    const body = JSON.stringify({ sql, timeout_ms: 600_000 });
    const endless = fetch(`http://${nodes[1].http}/v1/query`, { method: "POST", body });
    await page.click(".statement:has-text('generate_series') button");
    assert.equal((await (await endless).json()).error.code, "cancelled");
    assert.equal(await page.locator("img").count(), 0);
  });

  await t.test("a lost partition shows on the map and over the answer", async () => {
    await page.waitForSelector("#health:text('12 nodes: healthy')");
    const { partitions } = await (await fetch(`${url}/v1/cluster`)).json();
    const lost = partitions.findLast((it) => it.rows > 0 && !it.replicas.includes("n0"));
    nodes
      .filter((node) => lost.replicas.includes(node.id))
      .forEach((node) => process.kill(node.pid, "SIGKILL"));
    await page.waitForSelector(".node.bad >> nth=2");
    await page.selectOption("#on-unreachable", "partial");
    await ask("SELECT zone, max(id * 5) FROM t GROUP BY 1");
    assert.match(await page.textContent("#error"), /Begin a new session/);
    await page.click("#error button");
    assert.match(
      await page.innerText("#partial:visible"),
      new RegExp(`Partial answer: it lacks ${lost.rows.toLocaleString("en")} rows`),
    );
    assert.equal(await page.locator("img").count(), 0);
  });
});

test("nothing is claimed that the gateway has not said", async (t) => {
  const { url, page, ask } = await open(t, "http", "--nodes", "1");
  await page.goto(url);
  await ask("CREATE TABLE t AS SELECT 0 AS owed");
  /** Stands between the page and the gateway for the statements that have some words. */
  const intercept = (words, handle) =>
    page.route("**/v1/query", (route) =>
      route.request().postData().includes(words) ? handle(route) : route.fallback(),
    );

  await t.test("a write that the browser sends twice counts once, and is in doubt", async () => {
    await intercept("UPDATE t", (route) => route.fetch().then(() => route.continue()));
    await ask("UPDATE t SET owed = owed + 100");
    assert.match(await page.textContent("#error"), /may or may not/);
    await ask("SELECT owed FROM t");
    assert.equal(await page.textContent("#rows td"), "100");
  });

  await t.test("so is one that is cancelled, or has no answer", async () => {
    await intercept("VALUES (1)", () => page.click("#cancel"));
    await intercept("VALUES (2)", (route) => route.abort());
    for (const owed of [1, 2]) {
      await ask(`INSERT INTO t VALUES (${owed})`);
      assert.match(await page.textContent("#error"), /may or may not/);
    }
  });

  await t.test("a write that returns a quantile is not asked again for its band", async () => {
    let sent = 0;
    page.on("request", (request) => (sent += Boolean(request.postData()?.includes("VALUES (7)"))));
    await ask("INSERT INTO t VALUES (7), (8) RETURNING owed, (SELECT approx_median(owed) FROM t) AS median");
    await ask("SELECT count(*) FROM t WHERE owed = 7");
    assert.deepEqual([sent, await page.textContent("#rows td")], [1, "1"]);
  });

  await t.test("an answer is shown with its caveats and all that it lacks", async () => {
    const gap = { table: "t", partition: 1, after: 2 };
    const lacks = {
      complete: false,
      missing: [{ ...gap, rows_at_most: 7 }],
      given_up: [3, null].map((rows) => ({ ...gap, rows })),
      caveats: ["picked_by_estimate"],
    };
    await intercept("max(owed)", async (route) =>
      route.fulfill({ json: { ...(await (await route.fetch()).json()), ...lacks } }),
    );
    await ask("SELECT max(owed) FROM t");
    assert.match(await page.innerText("#partial"), /it lacks up to 7 rows/);
    assert.match(await page.innerText("#caveats"), /picked by estimate.*3 rows.*unknown number/s);
  });
});

test("a secure cluster asks for a token until it gets a good one", async (t) => {
  const { dir, url, page, ask } = await open(t, "https", "--nodes", "1", "--secure");
  await page.goto(url);
  await page.fill("#token", "wrong");
  await page.press("#token", "Enter");
  await page.waitForSelector("#login[open] #login-why:not(:has-text('token create'))");
  await page.fill("#token", `${readFileSync(`${dir}/certs/root.token`)}`.trim());
  await page.press("#token", "Enter");
  await page.waitForSelector("#health:has-text('1 node')");
  await ask("SELECT 6 * 7");
  assert.equal(await page.textContent("#rows td"), "42");
});
