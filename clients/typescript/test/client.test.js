// What is specific to JavaScript. test/clients runs this file, and the tests that all clients share.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import test from "node:test";
import { inspect, isDeepStrictEqual } from "node:util";
import { decodeJson } from "../dist/encoding.js";
import { Bm25, Client, Key, Knn } from "../dist/index.js";

const client = new Client(process.env.LOGVEC_URL, process.env.LOGVEC_TOKEN);

async function createNotes() {
  const notes = await client.createCollection(randomUUID());
  await notes.addRecords({
    ids: ["a", "b"],
    embeddings: [new Float32Array([9, 0, 1]).subarray(1), new Float64Array([2, 3])],
    documents: ["tea", "tea"],
    metadatas: [{ n: 1 }, { n: 20 }],
  });
  return notes;
}

test("concurrent tenants send only their keys", async () => {
  const server = createServer((request, response) => {
    const body = JSON.stringify({ path: request.url, key: request.headers["x-chroma-token"] });
    setTimeout(() => response.end(body), Math.random() * 5);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const first = new Client(`http://127.0.0.1:${server.address().port}`, "first-secret");
  const tenants = Array.from({ length: 300 }, (_, index) => `tenant-${index % 20}`);
  const echoes = await Promise.all(tenants.map((tenant) => first.forTenant(tenant, `key-of-${tenant}`).getTenant()));
  const withoutKey = await first.forTenant("other", undefined).getTenant();
  first.close();
  server.close();
  assert.deepEqual(
    echoes,
    tenants.map((tenant) => ({ path: `/api/v2/tenants/${tenant}`, key: `key-of-${tenant}` })),
  );
  assert.equal(withoutKey.key, undefined);
  assert.doesNotMatch(inspect(first, { depth: null }), /secret/);
});

test("undefined selects no default tenant, and widens no filter", async () => {
  assert.throws(() => client.forTenant(undefined, "key"), /non-empty/);
  assert.throws(() => client.forDatabase(undefined), /non-empty/);
  const notes = await createNotes();
  await assert.rejects(notes.deleteRecords({ where: { user: undefined, n: 1 } }), /key=user is undefined/);
  for (const value of [new Date(Number.NaN), new Map([["a", 1]]), new Set([1])]) {
    await assert.rejects(notes.updateRecords({ ids: ["a"], metadatas: [{ n: value }] }), /no form in JSON/);
  }
  await assert.rejects(notes.searchRecords({ text: "tea", were: { n: 1 } }), /status=400/);
});

test("typed arrays and rank nodes", async () => {
  const notes = await createNotes();
  const [nearest] = await notes.queryRecords(new Float32Array([0, 1]), { includeEmbeddings: true });
  assert.deepEqual(nearest.embedding, [0, 1]);
  const distance = new Knn(new Float32Array([0, 1])).multiply(2);
  const rank = distance.subtract(new Key("n").log().exp()).divide(2).add(new Bm25("tea").abs().multiply(0).add(1));
  const scores = (await notes.searchRecords({ rank })).map(({ id, score }) => [id, score]);
  assert.deepEqual(scores, [
    ["b", -1],
    ["a", 0.5],
  ]);
});

test("a transaction commits the values of each call", async () => {
  const notes = await createNotes();
  await notes.runTransaction((transaction) => {
    const columns = { ids: [], metadatas: [{}] };
    for (const id of ["a", "b"]) {
      columns.ids[0] = columns.metadatas[0].n = id;
      transaction.updateRecords(columns);
    }
  });
  assert.deepEqual(
    (await notes.getRecords()).map((record) => record.metadata.n),
    ["a", "b"],
  );
});

test("the getters of a selector apply", async () => {
  class FirstRecord {
    where = { n: { $gte: 0 } };
    get ids() {
      return ["a"];
    }
  }
  const notes = await createNotes();
  assert.equal((await notes.getRecords(new FirstRecord())).length, 1);
  assert.equal((await notes.queryRecords([0, 1], new FirstRecord())).length, 1);
  assert.equal(await notes.deleteRecords(new FirstRecord()), 1);
});

test("a large integer is decoded beside millions of escape sequences", () => {
  const text = `${"\n".repeat(5e6)}":99999999999999999,\\`;
  assert.ok(isDeepStrictEqual(decodeJson(`[${JSON.stringify(text)},9007199254740993]`), [text, 2n ** 53n + 1n]));
});
