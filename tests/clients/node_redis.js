import assert from "node:assert/strict";
import { createClient, createSentinel } from "redis";
import * as support from "./support.js";

function connectThroughSentinel(options) {
  return createSentinel({ name: "vecgraft", sentinelRootNodes: support.addresses, ...options })
    .on("error", (error) => console.error("node-redis reported:", error.message))
    .connect();
}

async function runDocuments() {
  const client = await createClient({ socket: support.addresses[0] }).connect();
  const v = { type: "VECTOR", ALGORITHM: "HNSW", TYPE: "FLOAT32", DIM: 2, DISTANCE_METRIC: "L2" };
  await client.ft.create("products", { category: "TAG", price: "NUMERIC", v }, { PREFIX: "p:" });
  const transaction = client.multi();
  for (let n = 0; n < 30; n++) transaction.hSet(`p:${n}`, support.createProduct(n));
  assert.deepEqual(await transaction.exec(), Array(30).fill(3));

  const searchProducts = async () => {
    const PARAMS = { q: support.encodeVector(0, 0) };
    const options = { PARAMS, RETURN: ["score"], SORTBY: "score", DIALECT: 2 };
    const { documents } = await client.ft.search("products", support.FILTERED_QUERY, options);
    return documents.map(({ id, value }) => `${id}=${value.score}`);
  };
  assert.deepEqual(await searchProducts(), ["p:3=9", "p:5=25", "p:7=49"]);
  await client.hSet("p:29", "v", support.encodeVector(1, 0));
  assert.equal(await client.del("p:3"), 1);
  assert.deepEqual(await searchProducts(), ["p:29=1", "p:5=25", "p:7=49"]);
  assert.equal(Number((await client.ft.info("products")).num_docs), 29);
}

async function runFailover() {
  const client = await connectThroughSentinel();
  await support.writeThroughFailovers((key, field) => client.hSet(key, field, 1));
}

async function runReplica() {
  const client = await connectThroughSentinel({ replicaPoolSize: 1 });
  await support.readUntilStopped(() =>
    client.hLen("0").then(
      (fieldCount) => assert.equal(fieldCount, 1),
      (error) => assert.equal(error.message, "no replicas available for read"),
    ),
  );
}

await support.runScenario({ documents: runDocuments, failover: runFailover, replica: runReplica });
