// The cluster, site by site. Each look makes the gateway probe every node, so looks are rare: the
// rarer the larger the cluster, never two at once, and none while the tab is hidden.

import { call } from "./api.js";
import { byId, count, html, whileShown } from "./dom.js";

const [LEAST_PAUSE_MS, PAUSE_MS_A_NODE] = [5000, 60];
/** With more nodes than this, each is only a square. */
const MOST_DETAILED = 36;

export async function watchCluster() {
  for (let nodes = 0; ;) {
    try {
      const cluster = await call("v1/cluster");
      nodes = cluster.nodes.length;
      show(cluster);
    } catch (error) {
      showHealth("bad", error.message);
      byId("map").classList.add("stale");
    }
    await whileShown(Math.max(LEAST_PAUSE_MS, nodes * PAUSE_MS_A_NODE));
  }
}

function showHealth(state, words) {
  Object.assign(byId("health"), { className: state, textContent: words });
}

function show({ ledger_leader: leader, healthy, nodes, partitions }) {
  const down = nodes.filter((node) => !node.alive).length;
  const short = partitions.filter((partition) => partition.under_replicated).length;
  const troubles = [
    !leader && "the ledger has no leader",
    down && `${down} down`,
    short && `${count(short, "partition")} short of copies`,
  ];
  const verdict = troubles.filter(Boolean).join(", ") || (healthy ? "healthy" : "catching up");
  showHealth(
    !leader ? "bad" : healthy && !down ? "good" : "worrying",
    `${count(nodes.length, "node")}: ${verdict}`,
  );

  const held = new Map(nodes.map((node) => [node.id, []]));
  for (const partition of partitions) partition.replicas.forEach((id) => held.get(id)?.push(partition));
  const site = (name) =>
    html(
      "div",
      { class: "site" },
      html("h3", {}, name),
      nodes.filter((node) => node.site === name).map((node) => tile(node, held.get(node.id), leader)),
    );
  byId("map").className = nodes.length > MOST_DETAILED ? "crowded" : "";
  byId("map").replaceChildren(...[...new Set(nodes.map((node) => node.site))].map(site));
}

function tile(node, partitions, leader) {
  const trouble = !node.alive
    ? "down"
    : node.disk_failing
      ? "disk failing"
      : node.retiring
        ? "retiring"
        : !node.caught_up && "catching up";
  const role =
    node.id === leader
      ? "leader"
      : node.roles.includes("gateway")
        ? "gateway"
        : node.voter
          ? "voter"
          : node.roles.at(-1);
  const copy = ({ id, rows, replicas, under_replicated: isShort }) =>
    html(
      "i",
      {
        class: isShort ? "short" : "",
        title: `Partition ${id}: ${count(rows, "row")}, on ${replicas.join(", ")}`,
      },
      `${id}`,
    );
  return html(
    "div",
    {
      class: `node ${!node.alive ? "bad" : trouble ? "worrying" : "good"}`,
      title: `${node.id} at ${node.peer}: ${node.roles.join(", ")}; ${trouble || "well"}`,
    },
    html("b", {}, node.id),
    html("small", {}, trouble || role),
    html("p", {}, partitions.map(copy)),
  );
}
