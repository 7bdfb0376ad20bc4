// A quantile's bound is on its rank, which says nothing yet about its value. But the true quantile
// at q lies between the estimates at q − ε and q + ε, so asking for those two gives a band.

import { ask } from "./api.js";

const TOKEN = /'[^']*'|"[^"]*"|--.*|\/\*[^]*?\*\/|[\w.]+|[^]/g;

/** The rows of the two answers, at the same snapshot; or null for a write, or a question that cannot be bent. */
export async function neighbours(sql, answer, epsilon, signal) {
  const bent = [-epsilon, epsilon].map((by) => shifted(sql, by));
  if (!answer.complete || answer.rows_affected != null || bent.includes(null)) return null;
  const asking = bent.map((sql) => ask({ sql, as_of: answer.snapshot, on_unreachable: "refuse" }, signal));
  return (await Promise.all(asking)).map(({ rows }) => rows);
}

/** Leaves alone a question in which one quantile, or the clock, might choose another's rows. */
function shifted(sql, by) {
  const tokens = sql.match(TOKEN).filter((token) => !/^(--|\/\*)/.test(token));
  const named = (pattern) => tokens.flatMap((token, at) => (pattern.test(token) ? [at] : []));
  const calls = named(/^approx_(quantile|median)$/i);
  if (!calls.length || named(/^(select|over|now|current_\w+|localtimestamp|\w+_timestamp)$/i).length > 1)
    return null;
  for (const call of calls) {
    let [end, depth] = [call, 0];
    do depth += { "(": 1, ")": -1 }[tokens[++end]] ?? 0;
    while (end < tokens.length && (depth > 0 || tokens[end] !== ")"));
    const clamp = (q) => +Math.min(1, Math.max(0, q + by)).toFixed(9);
    const [comma, q] = tokens
      .slice(call, end)
      .flatMap((token, at) => (token.trim() ? [call + at] : []))
      .slice(-2);
    if (/median/i.test(tokens[call])) [tokens[call], tokens[end]] = ["approx_quantile", `, ${clamp(0.5)})`];
    else if (tokens[comma] === "," && /^\d*\.?\d+$/.test(tokens[q])) tokens[q] = `${clamp(+tokens[q])}`;
    else return null;
  }
  return tokens.join("");
}
