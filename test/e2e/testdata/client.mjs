// Uses the hub through @huggingface/hub, and checks that each call did what it was asked.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { test } from "node:test";
import * as hub from "@huggingface/hub";

const at = { hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN };
const file = (path, content) => ({ path, content: new Blob([content]) });
const text = async (params) => (await hub.downloadFile(params)).text();

async function all(items, field) {
  const found = [];
  for await (const item of items) found.push(item[field]);
  return found;
}

async function create(name, more = {}) {
  await hub.createRepo({ ...at, repo: name, ...more });
  return { ...at, repo: name };
}

function safetensors(tensors, bytes) {
  const header = Buffer.from(JSON.stringify(tensors));
  const length = Buffer.alloc(8);
  length.writeBigUInt64LE(BigInt(header.length));
  return Buffer.concat([length, header, randomBytes(bytes)]);
}

await test("a new repository has its files and its license", async () => {
  const long = "x".repeat(100_000);
  const repo = await create("admin/first", { license: "mit", files: [file("a/b.txt", "b"), file("long.txt", long)] });
  assert.deepEqual(await all(hub.listFiles(repo), "path"), [".gitattributes", "README.md", "a", "long.txt"]);
  assert.equal(await text({ ...repo, path: "long.txt" }), long);
  const info = await hub.modelInfo({ ...at, name: repo.repo, additionalFields: ["cardData"] });
  assert.equal(info.cardData.license, "mit");
  await assert.rejects(create("admin/bad", { files: [file("../x", "")] }), { statusCode: 400 });
  assert.equal(await hub.repoExists({ ...at, repo: "admin/bad" }), false);
});

await test("raw gives a regular file's bytes and a large file's pointer", async () => {
  const repo = await create("datasets/admin/raw");
  const weights = randomBytes(2_000_000);
  await hub.uploadFiles({ ...repo, files: [file("w.bin", weights), file("a b/é.txt", "hello"), file("empty", "")] });
  const sum = createHash("sha256").update(weights).digest("hex");
  const pointer = `version https://git-lfs.github.com/spec/v1\noid sha256:${sum}\nsize ${weights.length}\n`;
  for (const [path, want] of [["w.bin", pointer], ["a b/é.txt", "hello"], ["empty", ""]]) {
    assert.equal(await hub.fileExists({ ...repo, path }), true, path);
    assert.equal(await text({ ...repo, path, raw: true }), want);
  }
  assert.equal(await hub.fileExists({ ...repo, path: "none" }), false);
  assert.equal(await hub.downloadFile({ ...repo, path: "none", raw: true }), null);
  assert.ok(weights.equals(Buffer.from(await (await hub.downloadFile({ ...repo, path: "w.bin" })).arrayBuffer())));

  const begun = await hub.downloadFile({ ...repo, path: "a b/é.txt", raw: true });
  await hub.uploadFile({ ...repo, file: file("a b/é.txt", "a longer text") });
  assert.equal(await begun.text(), "hello");
});

await test("a download stays with the version that it began with", async () => {
  const repo = await create("admin/moving", { files: [file("a.txt", "hello")] });
  const begun = await hub.downloadFile({ ...repo, path: "a.txt" });
  await hub.uploadFile({ ...repo, file: file("a.txt", "a longer text") });
  assert.equal(await begun.text(), "hello");
  assert.equal(await (await hub.downloadFile({ ...repo, path: "a.txt" })).slice(2, 8).text(), "longer");
});

await test("a card with broken YAML is refused, and the old metadata stays", async () => {
  const repo = await create("admin/card", { license: "mit" });
  const broken = file("README.md", "---\nlicense: mit\ntitle: Larkspur: a model\n---\n");
  await assert.rejects(hub.uploadFile({ ...repo, file: broken }), { statusCode: 400, message: /README.md.* line 3/ });
  const info = await hub.modelInfo({ ...at, name: repo.repo, additionalFields: ["cardData"] });
  assert.equal(info.cardData.license, "mit");
});

await test("a branch can be empty, or overwritten", async () => {
  const repo = await create("admin/branches");
  await hub.uploadFile({ ...repo, file: file("a.txt", "a") });
  const files = () => all(hub.listFiles({ ...repo, revision: "b" }), "path");
  await hub.createBranch({ ...repo, branch: "b", empty: true });
  assert.deepEqual(await files(), []);
  assert.equal(await hub.countCommits({ ...repo, revision: "b" }), 1);
  await hub.uploadFile({ ...repo, branch: "b", file: file("b.txt", "b") });
  await assert.rejects(hub.createBranch({ ...repo, branch: "b", revision: "main" }), { statusCode: 409 });
  await hub.createBranch({ ...repo, branch: "b", overwrite: true });
  assert.deepEqual(await files(), ["b.txt"]);
  await hub.createBranch({ ...repo, branch: "b", revision: "main", overwrite: true });
  assert.deepEqual(await files(), [".gitattributes", "a.txt"]);
  await hub.createBranch({ ...repo, branch: "b", empty: true, overwrite: true });
  assert.deepEqual(await files(), []);
});

await test("the hub counts parameters as the client does", async () => {
  const repo = await create("admin/sharded");
  const [one, two] = [1, 2].map((n) => `model-0000${n}-of-00002.safetensors`);
  await hub.uploadFiles({
    ...repo,
    files: [
      file(one, safetensors({ a: { dtype: "BF16", shape: [500, 1000], data_offsets: [0, 1_000_000] } }, 1_000_000)),
      file(two, safetensors({ b: { dtype: "F32", shape: [250], data_offsets: [0, 1000] } }, 1000)),
      file("model.safetensors.index.json", JSON.stringify({ weight_map: { a: one, b: two } })),
      file("config.json", JSON.stringify({ model_type: "llama" })),
    ],
  });
  const additionalFields = ["safetensors", "config"];
  const info = await hub.modelInfo({ ...at, name: repo.repo, additionalFields });
  const own = await hub.parseSafetensorsMetadata({ ...repo, computeParametersCount: true });
  assert.deepEqual(info.safetensors.parameters, own.parameterCount);
  assert.equal(info.safetensors.total, 500_250);
  assert.equal(info.config.model_type, "llama");
  assert.deepEqual(await all(hub.listModels({ ...at, search: { query: "sharded" }, additionalFields }), "safetensors"), [info.safetensors]);
});

await test("listings are sorted as asked, and what the hub lacks is refused", async () => {
  for (const name of ["b", "a", "c"]) await create(`admin/sorted-${name}`);
  const names = await all(hub.listModels({ ...at, search: { query: "sorted" }, sort: "id" }), "name");
  assert.deepEqual(names, ["admin/sorted-a", "admin/sorted-b", "admin/sorted-c"]);
  await assert.rejects(all(hub.listModels({ ...at, sort: "num_parameters" })), { statusCode: 501 });
  await assert.rejects(hub.modelInfo({ ...at, name: names[0], additionalFields: ["transformersInfo"] }), { statusCode: 501 });
});
