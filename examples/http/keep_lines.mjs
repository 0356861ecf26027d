// Keeps each line of its input as a block, through `shardkeep serve`. It first prints what the
// session has. It needs no package:  node keep_lines.mjs SOCKET SESSION
import http from "node:http";
import os from "node:os";
import readline from "node:readline";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [socketPath, name] = process.argv.slice(2);
const me = `${os.hostname()} ${process.pid} ${Date.now()}`; // No other worker has this label.
const token = process.env.SHARDKEEP_TOKEN;
let generation;

function send(method, path, body) {
  const headers = {};
  if (token) headers.Authorization = `Bearer ${token}`;
  if (generation) headers["Shardkeep-Generation"] = generation;
  path = `/v1/sessions/${encodeURIComponent(name)}${path}`;
  return new Promise((resolve, reject) => {
    http.request({ socketPath, method, path, headers }, resolve).on("error", reject).end(body);
  });
}

// Repeats the request for a minute, while its outcome is unknown or the trouble may pass.
async function call(method, path, body) {
  for (const end = Date.now() + 60_000; ; await sleep(100)) {
    let answer, bytes;
    try {
      answer = await send(method, path, body);
      generation = answer.headers["shardkeep-generation"] ?? generation;
      bytes = await buffer(answer);
    } catch (error) {
      if (Date.now() < end) continue;
      throw error;
    }
    if (answer.statusCode < 300) return bytes;
    const failure = JSON.parse(bytes);
    if (failure.owner === me) generation = failure.generation; // An answer to us was lost.
    else if (![503, 504].includes(answer.statusCode) || Date.now() > end) {
      throw Object.assign(new Error(failure.message), { code: failure.error });
    }
  }
}

const owner = `?owner=${encodeURIComponent(me)}`;
await call("PUT", owner).catch((error) => {
  if (error.code !== "exists") throw error;
  return call("POST", `/resume${owner}`);
});

let length = 0;
for (let frames = await call("GET", "/frames"); frames.length > 0; length++) {
  const start = frames.indexOf("\n") + 1;
  const end = start + JSON.parse(frames.subarray(0, start)).size;
  console.log(`had ${frames.subarray(start, end)}`);
  frames = frames.subarray(end);
}

for await (const line of readline.createInterface({ input: process.stdin })) {
  await call("POST", `/blocks?critical=true&index=${length++}`, line);
  console.log(`kept ${line}`);
}
