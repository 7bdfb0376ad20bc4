// Example questions, made to fit whatever table there is.

import { isNumeric, isTime } from "./dom.js";

const RESERVED =
  /^(all|and|as|by|case|desc|end|from|group|in|limit|not|null|on|or|order|select|table|to|user|when|where)$/;

const quote = (name) =>
  /^[a-z_][a-z0-9_]*$/.test(name) && !RESERVED.test(name) ? name : `"${name.replaceAll('"', '""')}"`;

/** Pairs of a title and a question. */
export function examples({ name, columns, time_column, cluster_by }) {
  const first = (...tests) => {
    const column = tests.map((test) => columns.find(test)).find(Boolean);
    return column && quote(column.name);
  };
  const table = quote(name);
  const time = first((it) => it.name === time_column, isTime);
  const key = first(
    (it) => it.name === cluster_by,
    (it) => it.type === "TEXT",
  );
  const who = first(
    (it) => /id$/.test(it.name),
    (it) => it.type === "TEXT",
    () => true,
  );
  const amount = first(
    (it) => /^(DECIMAL|DOUBLE)/.test(it.type),
    (it) => isNumeric(it) && !/id$/.test(it.name),
  );
  const unit = columns.some((it) => quote(it.name) === time && it.type === "DATE") ? "day" : "hour";
  const recently = `date_trunc('${unit}', ${time}) AS ${unit}`;
  return [
    time &&
      amount && [
        `Quantiles by ${unit}`,
        `SELECT ${recently}, count(*), sum(${amount}),\n       approx_quantile(${amount}, 0.9) AS p90, approx_count_distinct(${who}) AS uniques\nFROM ${table} GROUP BY 1 ORDER BY 1 DESC LIMIT 48`,
      ],
    key && [
      `Distinct ${who} by ${key}`,
      `SELECT ${key}, count(*), approx_count_distinct(${who}) AS uniques\nFROM ${table} GROUP BY 1 ORDER BY 2 DESC LIMIT 12`,
    ],
    key &&
      amount && [
        "Exact spread",
        `SELECT ${key}, avg(${amount}), stddev_samp(${amount}),\n       percentile_disc(0.5) WITHIN GROUP (ORDER BY ${amount}) AS median\nFROM ${table} GROUP BY 1 ORDER BY 2 DESC LIMIT 12`,
      ],
    ["A few rows", `SELECT * FROM ${table} LIMIT 20`],
  ].filter(Boolean);
}
