// Resumes sessions s0, s1 and so on, all at once and each on a connection of its own. It prints
// "sent" once all requests have left, and then how many have had each outcome.
import http from "node:http";
import { text } from "node:stream/consumers";

const [socketPath, count] = process.argv.slice(2);
const agent = new http.Agent({ keepAlive: true, maxFreeSockets: Infinity });

function call(method, path, headers, sent) {
  return new Promise((resolve, reject) => {
    const options = { agent, socketPath, method, path: `${path}?timeout_ms=600000`, headers };
    http.request(options, resolve).on("error", reject).end(sent);
  });
}

async function resume(name, sent) {
  const resumed = await call("POST", `/v1/sessions/${name}/resume`, {}, sent);
  const { generation, error } = JSON.parse(await text(resumed));
  if (error) return error;
  const read = await call("GET", `/v1/sessions/${name}/bytes`, { "Shardkeep-Generation": generation });
  const data = await text(read);
  return data === name ? "ok" : data;
}

const outcomes = [];
for (let i = 0; i < count; i++) await new Promise((sent) => outcomes.push(resume(`s${i}`, sent)));
console.log("sent");
const counts = {};
for (const outcome of await Promise.all(outcomes)) counts[outcome] = (counts[outcome] ?? 0) + 1;
console.log(JSON.stringify(counts));
agent.destroy();
