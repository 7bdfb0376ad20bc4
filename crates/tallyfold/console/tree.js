// The merge tree of the last query: the gateway on the left, and on each edge the bytes that crossed it.

import { byId, bytes, count, html, svg } from "./dom.js";

const [ROW, STEP, BOX] = [26, 170, 62];
/** A parent with more children than this shows its lightest as one. */
const MOST_CHILDREN = 12;

export function showTree(edges) {
  const note = "No node was asked: the gateway had the answer, or needed no rows for it.";
  byId("tree").replaceChildren(edges.length ? draw(grow(edges)) : html("p", { class: "quiet" }, note));
}

/** Calls between the same two nodes at one level become one edge. */
function grow(edges) {
  const calls = new Map();
  for (const { level, parent, child, bytes } of edges) {
    const key = `${level} ${parent}`;
    const children = calls.get(key) ?? calls.set(key, new Map()).get(key);
    const known = children.get(child) ?? { bytes: 0, calls: 0 };
    children.set(child, {
      name: child,
      isLocal: child === parent,
      bytes: known.bytes + bytes,
      calls: known.calls + 1,
    });
  }
  const weigh = (nodes) => nodes.reduce((sum, node) => sum + node.bytes + weigh(node.children), 0);
  const below = (name, level) => {
    const children = [...(calls.get(`${level} ${name}`)?.values() ?? [])].sort((a, b) => b.bytes - a.bytes);
    calls.delete(`${level} ${name}`);
    const grown = children.map((child) => ({ ...child, children: below(child.name, level + 1) }));
    if (grown.length <= MOST_CHILDREN) return grown;
    const rest = grown.splice(MOST_CHILDREN - 1);
    return [...grown, { name: `${rest.length} more`, bytes: weigh(rest), children: [] }];
  };
  const name = edges.find((edge) => edge.level === 1).parent;
  return { name, children: below(name, 1) };
}

function draw(root) {
  const nodes = [];
  let leaves = 0;
  const place = (node, parent) => {
    Object.assign(node, { parent, x: parent ? parent.x + STEP : 1 });
    node.children.forEach((child) => place(child, node));
    // In a tall tree a parent stays near the top, so that the gateway is seen without scrolling.
    const [first, last] = [node.children[0], node.children.at(-1)];
    node.y = first ? Math.min((first.y + last.y) / 2, first.y + 4 * ROW) : ROW * (0.5 + leaves++);
    nodes.push(node);
  };
  place(root);
  const heaviest = Math.max(1, ...nodes.map((node) => node.bytes ?? 0));
  const edge = ({ parent, x, y, bytes: moved, isLocal, calls }) =>
    svg(
      "g",
      { class: isLocal ? "edge local" : "edge", "data-bytes": moved },
      calls && svg("title", {}, `${count(calls, "call")}, ${count(moved, "byte")}`),
      svg("path", {
        d: `M${parent.x + BOX} ${parent.y}c30 0 20 ${y - parent.y} 50 ${y - parent.y}H${x}`,
        "stroke-width": 1 + 3 * Math.sqrt(moved / heaviest),
      }),
      svg("text", { x: x - 5, y: y - 6 }, isLocal ? "local" : bytes(moved)),
    );
  const box = ({ parent, name, x, y }) =>
    svg(
      "g",
      { class: parent ? "box" : "box root" },
      svg("rect", { x, y: y - 10, width: BOX, height: 20, rx: 5 }),
      svg("text", { x: x + BOX / 2, y: y + 4 }, name),
    );
  const [width, height] = [Math.max(...nodes.map((node) => node.x)) + BOX + 1, ROW * leaves + 6];
  return svg(
    "svg",
    { viewBox: `0 -6 ${width} ${height}`, width, role: "img" },
    nodes.filter((node) => node.parent).map(edge),
    nodes.map(box),
  );
}
