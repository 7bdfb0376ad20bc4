// One column of an answer, drawn: lines over time, or bars by label, with the band that holds the truth.

import { byId, html, isNumeric, isTime, isWallClock, percent, text } from "./dom.js";
import { neighbours } from "./ranks.js";
import { promise } from "./result.js";

const COLOURS = ["#0d9488", "#d97706", "#6366f1", "#db2777", "#65a30d", "#0284c7", "#9333ea", "#dc2626"];
const [AXIS, GRID, WHISKER] = ["#7c8798", "#7c879826", "#d97706"];
const HEIGHT = 250;
const MOST_BARS = 200;

let plot;
let drawing;

new ResizeObserver(() => plot?.setSize({ width: byId("chart").clientWidth, height: HEIGHT })).observe(
  byId("chart"),
);

export function showChart(sql, answer) {
  const shape = shapeOf(answer);
  drawing?.abort();
  byId("figure").hidden = !shape;
  if (!shape) return;
  const choose = (measure) => {
    const button = (at) =>
      html("button", { "aria-pressed": at === measure, click: () => choose(at) }, answer.columns[at].name);
    byId("measures").replaceChildren(...shape.measures.map(button));
    drawing?.abort();
    drawing = new AbortController();
    show(sql, answer, shape, measure, drawing.signal);
  };
  choose(shape.measures.find((at) => !answer.columns[at].exact) ?? shape.measures[0]);
}

/** The leading columns that tell the rows apart are their labels, and later numbers are measures. */
function shapeOf({ columns, rows }) {
  const keyOf = (width) => (row) => JSON.stringify(row.slice(0, width));
  const width = [1, 2].find((width) => new Set(rows.map(keyOf(width))).size === rows.length);
  const labels = columns.slice(0, width).map((_, at) => at);
  const measures = columns.flatMap((column, at) => (at >= width && isNumeric(column) ? [at] : []));
  if (rows.length < 2 || !measures.length || labels.some((at) => !columns[at].exact)) return null;
  const time = labels.find((at) => isTime(columns[at]));
  const nameOf = (row) =>
    labels
      .filter((at) => at !== time)
      .map((at) => text(row[at], columns[at].type))
      .join(" · ");
  return {
    keyOf: keyOf(width),
    nameOf,
    time,
    measures,
    title: labels.map((at) => columns[at].name).join(" · "),
  };
}

async function show(sql, answer, shape, measure, signal) {
  const column = answer.columns[measure];
  const { kind, epsilon, confidence } = column.bound ?? {};
  const valueOf = (row) => (row?.[measure] != null && Number.isFinite(+row[measure]) ? +row[measure] : null);
  const render = (band, caption) => {
    const points = answer.rows.map((row) => ({
      row,
      name: shape.nameOf(row),
      value: valueOf(row),
      band: band(row),
    }));
    const { data, omitted, ...options } =
      shape.time === undefined
        ? bars(points, column, shape.title)
        : lines(points, column, shape.time, isWallClock(answer.columns[shape.time]));
    plot?.destroy();
    plot = new uPlot({ width: byId("chart").clientWidth, height: HEIGHT, ...options }, data, byId("chart"));
    byId("band").textContent = `${caption} ${omitted ? `${omitted} more are not drawn.` : ""}`;
  };
  if (kind === "relative") {
    const band = (row) =>
      valueOf(row) !== null && [valueOf(row) / (1 + epsilon), valueOf(row) / (1 - epsilon)];
    return render(
      band,
      `The band is ${promise(column)}. It holds each true value at ${percent(confidence)} confidence.`,
    );
  }
  render(
    () => null,
    column.exact
      ? "Exact, so there is no band."
      : `No band can be drawn: ${column.name} is ${promise(column)}.`,
  );
  const around = kind === "rank" && (await neighbours(sql, answer, epsilon, signal).catch(() => null));
  if (!around || signal.aborted) return;
  const [low, high] = around.map((rows) => new Map(rows.map((row) => [shape.keyOf(row), valueOf(row)])));
  render(
    (row) => [low.get(shape.keyOf(row)), high.get(shape.keyOf(row))],
    `The band is ${promise(column)}: two more questions found its edges, each at ${percent(confidence)} confidence.`,
  );
}

const axis = (more) => ({ stroke: AXIS, grid: { stroke: GRID, width: 1 }, ticks: { show: false }, ...more });
const valueAxis = axis({
  size: 70,
  values: (_, ticks) =>
    ticks.map((tick) =>
      tick.toLocaleString("en", {
        notation: Math.abs(tick) < 1e6 ? "standard" : "compact",
        maximumSignificantDigits: 6,
      }),
    ),
});

/** A line's three arrays, and their three series: the value, then the band's edges. */
const arrays = (points) =>
  [(it) => it?.value, (it) => it?.band?.[0], (it) => it?.band?.[1]].map((get) =>
    points.map((it) => get(it) ?? null),
  );
const edge = { class: "edge", width: 0, stroke: "transparent", points: { show: false }, spanGaps: true };

function withBand(plot, value, series, at) {
  if (value == null) return "–";
  const [shown, low, high] = [0, 1, 2].map((next) =>
    plot.data[series + next][at]?.toLocaleString("en", { maximumSignificantDigits: 7 }),
  );
  return low && high ? `${shown} (${low} to ${high})` : shown;
}

/** A wall-clock time is drawn as a clock in UTC would show it, so that the browser's zone does not move it. */
function lines(points, column, time, isLocal) {
  const byName = new Map();
  for (const point of points) {
    const seconds = Date.parse(isLocal ? `${point.row[time]}Z` : point.row[time]) / 1000;
    if (!byName.has(point.name)) byName.set(point.name, new Map());
    if (!Number.isNaN(seconds)) byName.get(point.name).set(seconds, point);
  }
  const drawn = [...byName].slice(0, COLOURS.length);
  const times = [...new Set(drawn.flatMap(([, line]) => [...line.keys()]))].sort((a, b) => a - b);
  const series = ([name], nth) => [
    { label: name || column.name, stroke: COLOURS[nth], width: 2, spanGaps: true, value: withBand },
    { ...edge },
    { ...edge },
  ];
  return {
    data: [times, ...drawn.flatMap(([, line]) => arrays(times.map((it) => line.get(it))))],
    omitted: byName.size - drawn.length,
    series: [{ label: isLocal ? "Wall clock" : "UTC" }, ...drawn.flatMap(series)],
    bands: drawn.map((_, nth) => ({ series: [3 * nth + 3, 3 * nth + 2], fill: `${COLOURS[nth]}40` })),
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
    axes: [axis(), valueAxis],
  };
}

function bars(points, column, title) {
  const drawn = points.slice(0, MOST_BARS);
  const names = (_, ticks) => ticks.map((at) => drawn[at]?.name.replace(/^(.{11}).{2,}/su, "$1…") ?? "");
  const bar = {
    label: column.name,
    stroke: COLOURS[0],
    fill: `${COLOURS[0]}66`,
    paths: uPlot.paths.bars({ size: [0.7, 70] }),
  };
  return {
    data: [drawn.map((_, at) => at), ...arrays(drawn)],
    omitted: points.length - drawn.length,
    series: [
      { label: title, value: (_, at) => drawn[at]?.name ?? "–" },
      { ...bar, points: { show: false }, value: withBand },
      { ...edge },
      { ...edge },
    ],
    scales: {
      x: { time: false, range: [-0.5, drawn.length - 0.5] },
      y: { range: (_, low, high) => uPlot.rangeNum(Math.min(0, low), Math.max(0, high), 0.05, true) },
    },
    axes: [axis({ values: names, incrs: [1, 2, 5, 10, 20, 50], grid: { show: false }, size: 30 }), valueAxis],
    hooks: { draw: [whiskers] },
  };
}

function whiskers(plot) {
  const {
    ctx,
    data: [places, , lows, highs],
  } = plot;
  const reach = Math.min(8 * devicePixelRatio, plot.bbox.width / places.length / 4);
  const path = new Path2D();
  for (const at of places.filter((at) => lows[at] !== null && highs[at] !== null)) {
    const x = plot.valToPos(at, "x", true);
    const [low, high] = [lows[at], highs[at]].map((value) => plot.valToPos(value, "y", true));
    path.addPath(
      new Path2D(`M${x - reach} ${low}h${2 * reach}M${x} ${low}V${high}M${x - reach} ${high}h${2 * reach}`),
    );
  }
  ctx.save();
  Object.assign(ctx, { strokeStyle: WHISKER, lineWidth: 1.5 * devicePixelRatio }).stroke(path);
  ctx.restore();
}
