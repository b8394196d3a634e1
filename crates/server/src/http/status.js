// Polls /nodes and /routers, and renders the cluster. Every value is inserted as text, never as HTML.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
// More read replicas appear as tiles, and the tree lists only this many that report a problem.
const MAX_REPLICA_ROW_COUNT = 12;
const MAX_TROUBLED_ROW_COUNT = 5;
const MAX_NAMED_NODE_COUNT = 3;
const ROLE_NAMES = { Primary: "primary", Voter: "voter", ReadReplica: "read replica" };
const SYNC_MODE_NAMES = {
  none: "",
  graph: "received the graph",
  rebuild: "rebuilt the graph",
  resume: "resumed from disk",
};

const formatCount = (count) => count.toLocaleString("en-US");
const isUnreachable = (node) => node.state === "unreachable";
const isLagging = (node) => node.state === "serving" && !node.is_ready;
const isReplica = (node) => node.role === "ReadReplica";
const formatAge = (process) => `${(process.age_ms / 1000).toFixed(1)} s`;
const compareAddresses = (a, b) => a.address.localeCompare(b.address, "en", { numeric: true });
const createElement = (tagName, textContent, className = "") =>
  Object.assign(document.createElement(tagName), { textContent, className });

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function formatProgress({ received_bytes, total_bytes, elapsed_ms }) {
  const size = `${formatBytes(received_bytes)} of ${formatBytes(total_bytes)}`;
  if (received_bytes === 0 || elapsed_ms === 0) return size;
  const bytesPerSecond = (received_bytes * 1000) / elapsed_ms;
  const remainingSeconds = Math.ceil(Math.max(total_bytes - received_bytes, 0) / bytesPerSecond);
  return `${size} at ${formatBytes(bytesPerSecond)}/s, ${remainingSeconds} s left`;
}

// Orders nodes depth first. A node whose upstream is unknown, or is in a cycle, is a root.
function listTreeRows(nodes) {
  const rows = new Map();
  const visitNode = (node, branch, indentation) => {
    if (rows.has(node)) return;
    rows.set(node, branch);
    const children = nodes.filter((n) => n.upstream_address === node.address && !rows.has(n));
    for (const child of children) {
      const [fork, stem] = child === children.at(-1) ? ["└─ ", "   "] : ["├─ ", "│  "];
      visitNode(child, indentation + fork, indentation + stem);
    }
  };
  const primaries = nodes.filter((node) => node.role === "Primary");
  const roots = nodes.filter((node) => !nodes.some((n) => n.address === node.upstream_address));
  for (const node of [...primaries, ...roots, ...nodes]) visitNode(node, "", "");
  return [...rows];
}

function createRow([node, branch]) {
  const row = document.createElement("tr");
  const addCell = (text, className) => row.appendChild(createElement("td", text, className));
  addCell(branch + node.address, "address");
  addCell(ROLE_NAMES[node.role]);
  if (isLagging(node)) addCell("serving, not ready", "state");
  else addCell(node.state.replace("_", " "), `state ${node.state}`);
  const addNumberCell = (text) => addCell(isUnreachable(node) ? "–" : text, "number");
  addNumberCell(formatCount(node.shard_count));
  addNumberCell(formatCount(node.position));
  addNumberCell(`${formatCount(node.lag_ms)} ms`);
  addNumberCell(formatCount(node.searches_per_second));
  addCell(formatAge(node), "number");
  const progress = node.sync_progress;
  const needsVectors = node.state !== "syncing" && node.local_vector_percent < 100;
  const vectorText = needsVectors ? `, ${node.local_vector_percent}% of the vectors` : "";
  const syncText = SYNC_MODE_NAMES[node.last_sync_mode] + vectorText;
  const syncCell = addCell(node.detail || syncText, "sync");
  if (progress) {
    const bar = document.createElement("progress");
    Object.assign(bar, { max: progress.total_bytes || 1, value: progress.received_bytes });
    const stage = needsVectors ? "vectors: " : "";
    syncCell.replaceChildren(bar, stage + formatProgress(progress));
  }
  return row;
}

function createRouterRow(router) {
  const row = document.createElement("tr");
  const numbers = [
    formatCount(router.serving_node_count),
    formatCount(router.client_count),
    router.load.toFixed(2),
    formatCount(router.searches_per_second),
    formatAge(router),
  ];
  row.append(
    createElement("td", router.address, "address"),
    createElement("td", router.is_ready ? "ready" : "not ready", router.is_ready ? "state serving" : "state"),
    ...numbers.map((text) => createElement("td", text, "number")),
    createElement("td", router.release),
  );
  return row;
}

const getStateName = (node) => (node.is_ready ? "ready" : isLagging(node) ? "lagging" : node.state.replace("_", " "));

function createTile(node) {
  const progress = node.sync_progress;
  let text = getStateName(node);
  if (node.is_ready) text = `${formatCount(node.searches_per_second)}/s, lag ${formatCount(node.lag_ms)} ms`;
  else if (isLagging(node)) text += ` by ${(node.lag_ms / 1000).toFixed(1)} s`;
  else if (progress) text += ` ${Math.floor((100 * progress.received_bytes) / (progress.total_bytes || 1))}%`;
  const tile = createElement("li", "", getStateName(node));
  tile.append(createElement("div", node.address, "address"), createElement("div", text));
  tile.title = `From ${node.upstream_address ?? "no node"}, ${node.local_vector_percent}% of the vectors. ${node.detail}`;
  return tile;
}

// Updates the tiles, and returns the nodes that the tree lists.
function renderReplicas(nodes) {
  const replicas = nodes.filter(isReplica).sort(compareAddresses);
  const hasTiles = replicas.length > MAX_REPLICA_ROW_COUNT;
  for (const id of ["replica-section", "tree-option"]) document.getElementById(id).hidden = !hasTiles;
  document.getElementById("replicas").replaceChildren(...(hasTiles ? replicas.map(createTile) : []));
  const names = replicas.map(getStateName);
  const countName = (name) => `${names.filter((other) => other === name).length} ${name}`;
  setText("replica-summary", [...new Set(names)].sort().map(countName).join(", "));
  if (!hasTiles || document.getElementById("full-tree").checked) return nodes;
  const troubledReplicas = replicas.filter((node) => node.detail || isLagging(node));
  return [...nodes.filter((node) => !isReplica(node)), ...troubledReplicas.slice(0, MAX_TROUBLED_ROW_COUNT)];
}

function renderRouters(routers) {
  const readyCount = routers.filter((router) => router.is_ready).length;
  setText("router-count", routers.length ? `${readyCount} of ${routers.length}` : "none");
  document.getElementById("router-section").hidden = routers.length === 0;
  document.getElementById("routers").replaceChildren(...routers.sort(compareAddresses).map(createRouterRow));
}

function describeLaggingNodes(nodes) {
  if (nodes.length > MAX_NAMED_NODE_COUNT) return [`${nodes.length} nodes lag and fail /ready.`];
  return nodes.map((node) => `${node.address} lags and fails /ready.`);
}

function setText(id, text) {
  document.getElementById(id).textContent = text;
}

function renderNodes(nodes) {
  const primary = nodes.find((node) => node.role === "Primary");
  const readyCount = nodes.filter((node) => node.is_ready).length;
  const voters = nodes.filter((node) => !isReplica(node));
  const votingCount = voters.filter((node) => !isUnreachable(node) && !node.is_recovering).length;
  const problems = [
    ...(primary ? [] : ["No primary: writes are refused."]),
    ...nodes.filter(isUnreachable).map((node) => `The voter ${node.address} is unreachable.`),
    ...describeLaggingNodes(nodes.filter(isLagging)),
  ];
  const createItem = (text) => createElement("li", text);
  document.getElementById("problems").replaceChildren(...problems.map(createItem));
  setText("voters", `${votingCount} of ${voters.length}`);
  setText("primary", primary?.address ?? "none");
  setText("serving", `${readyCount} of ${nodes.length}`);
  setText("keys", formatCount(primary?.key_count ?? Math.max(...nodes.map((n) => n.key_count))));
  setText("searches", formatCount(nodes.reduce((sum, node) => sum + node.searches_per_second, 0)));
  const rows = listTreeRows(renderReplicas(nodes)).map(createRow);
  document.getElementById("nodes").replaceChildren(...rows);
}

async function fetchList(path) {
  // fetch refuses a base URL with credentials in it, which location.origin leaves out.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response.json();
}

async function pollNodes() {
  try {
    const [nodes, routers] = await Promise.all(["nodes", "routers"].map(fetchList));
    renderNodes(nodes);
    renderRouters(routers);
    document.getElementById("full-tree").onchange = () => renderNodes(nodes);
    setText("connection", `Live, as seen by ${location.host}`);
    document.body.classList.remove("stale");
  } catch (error) {
    setText("connection", `No answer from ${location.host} (${error.message}). Retrying.`);
    document.body.classList.add("stale");
  }
  setTimeout(pollNodes, POLL_INTERVAL_MS);
}

pollNodes();
