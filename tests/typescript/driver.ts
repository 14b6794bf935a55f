/**
 * Makes the SDK calls of tests/proxies. The arguments are `BASE_URL [--no-retries]`. Each
 * input line is a `Call`, and each output line is its error or null, as JSON.
 */

import { createInterface } from "node:readline";

import { Turbopuffer } from "@turbopuffer/turbopuffer";

interface Call {
  namespace: string;
  /** Null deletes the namespace. */
  write: Turbopuffer.NamespaceWriteParams | null;
  timeoutMs: number;
}

const [baseURL, retryOption] = process.argv.slice(2);
// Without a base URL the SDK calls the hosted service.
if (baseURL === undefined) throw new Error("expected the argument BASE_URL");
const client = new Turbopuffer({ baseURL, apiKey: "local" });
// `write` ignores the `maxRetries` of its client.
const retries = retryOption === "--no-retries" ? { maxRetries: 0 } : {};

console.log("ready");
for await (const line of createInterface(process.stdin)) {
  const call = JSON.parse(line) as Call;
  const namespace = client.namespace(call.namespace);
  const options = { timeout: call.timeoutMs, ...retries };
  try {
    await (call.write ? namespace.write(call.write, options) : namespace.deleteAll({}, options));
    console.log("null");
  } catch (error) {
    console.log(JSON.stringify(String(error)));
  }
}
