/** The official TypeScript SDK, with only its base URL changed. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";

import { type ClientOptions, Turbopuffer, decodeVector } from "@turbopuffer/turbopuffer";
import type { Filter, Namespace, Row } from "@turbopuffer/turbopuffer/resources";

import { startCluster } from "./cluster.js";

const CHUNKS = [
  { id: 1, vector: [1, 0], path: "src/users.ts", line: 10, text: "get user name" },
  { id: 2, vector: [0.8, 0.6], path: "src/http.ts", line: 20, text: "parse HTTP response" },
  { id: 3, vector: [0, 1], path: "docs/users.md", line: 30, text: "user user guide" },
];

const cluster = await startCluster();
after(() => cluster.stopProcesses());

function createClient(options: ClientOptions = {}): Turbopuffer {
  return new Turbopuffer({ baseURL: cluster.getNodeUrl(0), apiKey: "local", ...options });
}

async function writeChunks(name: string = randomUUID()): Promise<Namespace> {
  const namespace = createClient().namespace(name);
  const response = await namespace.write({
    upsert_rows: CHUNKS,
    distance_metric: "cosine_distance",
    schema: { text: { type: "string", full_text_search: true } },
  });
  assert.equal(response.rows_affected, CHUNKS.length);
  return namespace;
}

function getIds(result: { rows?: Row[] } | undefined): Row["id"][] | undefined {
  return result?.rows?.map((row) => row.id);
}

async function listIds(namespace: Namespace, filters?: Filter): Promise<Row["id"][] | undefined> {
  return getIds(await namespace.query({ order_by: ["id", "asc"], limit: 100, filters }));
}

test("vector query returns exact distances and attributes", async () => {
  const namespace = await writeChunks();
  const { rows, performance } = await namespace.query({
    rank_by: ["vector", "ANN", [1, 0]],
    distance_metric: "cosine_distance",
    top_k: 2,
    include_attributes: ["path"],
  });
  assert.deepEqual(
    rows?.map((row) => [row.path, row.$dist?.toFixed(4)]),
    [
      ["src/users.ts", "0.0000"],
      ["src/http.ts", "0.2000"],
    ],
  );
  assert.equal(performance.approx_namespace_size, CHUNKS.length);
});

test("multi-query returns separate or fused results", async () => {
  const namespace = await writeChunks();
  const queries: Turbopuffer.NamespaceMultiQueryParams.Query[] = [
    { rank_by: ["vector", "ANN", [0, 1]], top_k: 3 },
    { rank_by: ["text", "BM25", "user"], top_k: 3 },
  ];
  const separate = await namespace.multiQuery({ queries });
  assert.deepEqual(separate.results.map(getIds), [
    [3, 2, 1],
    [3, 1],
  ]);
  const fused = await namespace.multiQuery({ queries, rerank_by: ["RRF"] });
  assert.deepEqual(fused.results.map(getIds), [[3, 1, 2]]);
});

test("filters and aggregates are exact", async () => {
  const namespace = await writeChunks();
  assert.deepEqual(await listIds(namespace, ["path", "Glob", "src/**"]), [1, 2]);
  assert.deepEqual(await listIds(namespace, ["Not", ["line", "Lt", 20]]), [2, 3]);
  assert.deepEqual(await listIds(namespace, ["text", "ContainsAllTokens", "user name"]), [1]);
  const { aggregations } = await namespace.query({ aggregate_by: { total: ["Sum", "line"] } });
  assert.deepEqual(aggregations, { total: 60 });
});

test("patches, conditions and deletes report the affected ids", async () => {
  const namespace = await writeChunks();
  const response = await namespace.write({
    patch_rows: [
      { id: 1, line: 5 },
      { id: 2, line: 25 },
    ],
    patch_condition: ["line", "Lt", { $ref_new: "line" }],
    delete_by_filter: ["path", "Eq", "docs/users.md"],
    return_affected_ids: true,
  });
  assert.deepEqual([response.patched_ids, response.deleted_ids], [[2], [3]]);
  assert.deepEqual(await listIds(namespace, ["line", "In", [10, 25, 30]]), [1, 2]);
});

for (const elementType of ["f32", "f16", "i8"] as const) {
  test(`${elementType} vectors survive typed arrays and base64`, async () => {
    const namespace = createClient().namespace(randomUUID());
    await namespace.write({
      upsert_columns: { id: ["a"], vector: [new Float32Array([3, -4])] },
      distance_metric: "euclidean_squared",
      schema: { vector: { type: `[2]${elementType}`, ann: true } },
    });
    const { rows } = await namespace.query({
      rank_by: ["vector", "ANN", [0, 0]],
      top_k: 1,
      include_attributes: ["vector"],
      vector_encoding: "base64",
    });
    const vector = rows?.[0]?.vector;
    assert.ok(typeof vector === "string");
    assert.deepEqual(Array.from(decodeVector(vector, elementType)), [3, -4]);
  });
}

test("every node has the write, with gzip and a region in the URL", async () => {
  const name = randomUUID();
  const rows = Array.from({ length: 500 }, (_, id) => ({ id, text: `größe ${String(id)}` }));
  await createClient({ compression: true }).namespace(name).write({ upsert_rows: rows });
  for (const nodeIndex of [0, 1, 2]) {
    const baseURL = `${cluster.getNodeUrl(nodeIndex)}/{region}`;
    const namespace = createClient({ baseURL, region: "local", compression: true }).namespace(name);
    const response = await namespace.query({
      rank_by: ["id", "asc"],
      limit: 500,
      include_attributes: true,
    });
    assert.deepEqual(response.rows, rows);
  }
});

test("namespaces are copied, listed by page and deleted", async () => {
  const [client, prefix] = [createClient(), randomUUID()];
  const source_namespace = `${prefix}-a`;
  const source = await writeChunks(source_namespace);
  await client.namespace(`${prefix}-b`).copyFrom({ source_namespace });
  await client.namespace(`${prefix}-c`).branchFrom({ source_namespace });
  const names = [];
  for await (const { id } of client.namespaces({ prefix, page_size: 2 })) names.push(id);
  assert.deepEqual(names, [`${prefix}-a`, `${prefix}-b`, `${prefix}-c`]);
  await source.deleteAll();
  assert.equal(await source.exists(), false);
  assert.deepEqual(await listIds(client.namespace(`${prefix}-c`)), [1, 2, 3]);
});

test("schema, metadata and diagnostic routes answer", async () => {
  const namespace = await writeChunks();
  await namespace.updateSchema({ schema: { language: "string" } });
  assert.equal((await namespace.schema()).language?.type, "string");
  assert.equal((await namespace.metadata()).approx_row_count, CHUNKS.length);
  assert.equal((await namespace.hintCacheWarm()).status, "ACCEPTED");
  assert.equal((await namespace.recall({ num: 2, top_k: 2 })).avg_recall, 1);
  assert.ok((await namespace.explainQuery({ rank_by: ["id", "asc"], top_k: 1 })).plan_text);
});

test("errors have the SDK's classes", async () => {
  await assert.rejects(listIds(createClient().namespace(randomUUID())), Turbopuffer.NotFoundError);
  const namespace = await writeChunks();
  const writeRow = () => namespace.write({ upsert_rows: [{ id: 9, vector: [1, 2, 3] }] });
  await assert.rejects(writeRow, { status: 400, message: /3 dimensions, expected 2/ });
  await namespace.updateMetadata({ read_only: true });
  await assert.rejects(namespace.write({ deletes: [1] }), Turbopuffer.PermissionDeniedError);
});

test("aggregates expressions, and copies asynchronously", async () => {
  const source = randomUUID();
  await writeChunks(source);
  const copy = createClient().namespace(randomUUID());
  const { token } = await copy.startCopyFrom({ source_namespace: source });
  while ((await copy.pollCopyFrom(token)).status === "running");
  const { aggregations } = await copy.query({
    aggregate_by: { mean: ["Avg", ["Div", "line", 10]], last: ["Max", "path"] },
  });
  assert.deepEqual(aggregations, { mean: 2, last: "src/users.ts" });
  assert.equal((await copy.updateMetadata({ pinning: true })).pinning?.replicas, 1);
});

test("a token restricts a fuzzy search", async () => {
  const name = randomUUID();
  const schema = { text: { type: "string", fuzzy: true } };
  await createClient()
    .namespace(name)
    .write({ upsert_rows: CHUNKS, distance_metric: "cosine_distance", schema });
  const { token } = await createClient().post<{ token: string }>("/v1/tokens", {
    body: { namespaces: [name], filters: ["path", "Glob", "src/**"] },
  });
  const options = { max_edit_distance: [{ min_query_chars: 6, distance: 1 }] };
  const filter: Filter = ["text", "Fuzzy", "user xame", options];
  const namespace = createClient({ apiKey: token }).namespace(name);
  assert.deepEqual(await listIds(namespace, filter), [1]);
  assert.deepEqual(await listIds(namespace, ["Not", filter]), [2]);
  await assert.rejects(namespace.metadata(), { status: 403 });
});

test("every method works, or gets a 400 that names it", async () => {
  const source_namespace = randomUUID();
  const source = await writeChunks(source_namespace);
  const createNamespace = () => createClient().namespace(randomUUID());
  const [copy, query] = [createNamespace(), { rank_by: ["id", "asc"] as ["id", "asc"], top_k: 1 }];
  let token = "";
  // The compiler rejects this object if the SDK has a further method.
  const calls: Record<keyof Namespace, () => Promise<unknown>> = {
    write: () => source.write({ deletes: [3] }),
    exists: () => source.exists(),
    query: () => source.query(query),
    multiQuery: () => source.multiQuery({ queries: [query] }),
    explainQuery: () => source.explainQuery(query),
    recall: () => source.recall({ num: 1 }),
    hintCacheWarm: () => source.hintCacheWarm(),
    schema: () => source.schema(),
    updateSchema: () => source.updateSchema({ schema: { language: "string" } }),
    metadata: () => source.metadata(),
    updateMetadata: () => source.updateMetadata({ read_only: false }),
    branchFrom: () => createNamespace().branchFrom({ source_namespace }),
    copyFrom: () => createNamespace().copyFrom({ source_namespace }),
    startCopyFrom: async () => ({ token } = await copy.startCopyFrom({ source_namespace })),
    pollCopyFrom: async () => {
      while ((await copy.pollCopyFrom(token)).status === "running");
    },
    operation: async () => {
      const { start_time, finish_time, result, ...fields } = await copy.operation(token);
      assert.deepEqual(fields, { status: "finished", token, type: "copy_from_namespace" });
      assert.ok(start_time && finish_time && result && "success" in result);
    },
    operations: () =>
      assert.rejects(async () => copy.operations(), { status: 400, message: /listing operations/ }),
    deleteAll: () => source.deleteAll(),
  };
  for (const call of Object.values(calls)) await call();
});
