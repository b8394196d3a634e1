import assert from "node:assert/strict";
import * as support from "./support.js";

// ioredis, or a package with its interface.
const { default: Redis } = await import(process.env.CLIENT_PACKAGE ?? "ioredis");

function connectThroughSentinel(options) {
  const client = new Redis({ name: "vecgraft", sentinels: support.addresses, ...options });
  return client.on("error", (error) => console.error("ioredis reported:", error.message));
}

// ioredis flattens a RESP3 map to an array of keys and values.
const getValue = (entries, key) => entries[entries.indexOf(key) + 1];

async function runDocuments() {
  const client = new Redis(support.addresses[0]);
  const schema = "category TAG price NUMERIC v VECTOR HNSW 6 TYPE FLOAT32 DIM 2 DISTANCE_METRIC L2";
  await client.call("FT.CREATE", "products", "PREFIX", 1, "p:", "SCHEMA", ...schema.split(" "));
  const transaction = client.multi();
  for (let n = 0; n < 30; n++) transaction.hset(`p:${n}`, support.createProduct(n));
  assert.deepEqual(await transaction.exec(), Array(30).fill([null, 3]));

  const searchProducts = async () => {
    const options = ["RETURN", 1, "score", "PARAMS", 2, "q", support.encodeVector(0, 0)];
    const reply = await client.call("FT.SEARCH", "products", support.FILTERED_QUERY, ...options);
    return getValue(reply, "results").map((hit) => getValue(hit, "id"));
  };
  assert.deepEqual(await searchProducts(), ["p:3", "p:5", "p:7"]);
  await client.hset("p:29", "v", support.encodeVector(1, 0));
  assert.equal(await client.unlink("p:3"), 1);
  assert.deepEqual(await searchProducts(), ["p:29", "p:5", "p:7"]);
}

async function runFailover() {
  const client = connectThroughSentinel();
  await support.writeThroughFailovers((key, field) => client.hset(key, field, 1));
}

async function runReplica() {
  const client = connectThroughSentinel({ role: "slave" });
  await support.readUntilStopped(async () => assert.equal(await client.hlen("0"), 1));
}

// Writes without retrying, as most applications do, and reports how many writes failed.
async function runPlannedFailover(options) {
  const client = connectThroughSentinel({ disableClientInfo: true, ...options });
  await client.hset("steps", "first", 1);
  await support.reportStep("written");
  let failureCount = 0;
  for (let n = 0; n < 100; n++) await client.hset("steps", n, 1).catch(() => failureCount++);
  await support.reportStep(`${failureCount} failed`);
}

// Reports whether the client reaches the next primary or gives up.
async function runFailoverDetector() {
  const client = connectThroughSentinel({ failoverDetector: true });
  await client.hset("steps", "first", 1);
  const outcome = new Promise((resolve) => {
    for (const status of ["ready", "end"]) client.once(status, () => resolve(status));
  });
  await support.reportStep("written");
  await support.reportStep(await outcome);
}

async function runWatch() {
  const client = new Redis({ ...support.addresses[0], maxRetriesPerRequest: null });
  await client.on("error", () => {}).watch("guarded");
  await support.reportStep("watched");
  await client.multi().hset("guarded", "f", "stale").exec().catch(console.error);
}

// Sends the transaction once the detector has moved the client to the next primary.
async function runWatchWithDetector() {
  const client = connectThroughSentinel({ failoverDetector: true });
  await client.watch("guarded");
  const reconnection = new Promise((resolve) => client.once("ready", resolve));
  await support.reportStep("watched");
  await reconnection;
  await client.multi().hset("guarded", "f", "stale").exec().catch(console.error);
}

await support.runScenario({
  documents: runDocuments,
  failover: runFailover,
  failover_detector: runFailoverDetector,
  planned_failover: runPlannedFailover,
  planned_failover_without_role_check: () => runPlannedFailover({ enableReadyCheck: false }),
  replica: runReplica,
  watch: runWatch,
  watch_with_detector: runWatchWithDetector,
});
