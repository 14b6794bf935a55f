/** Runs `coldtier dev`. COLDTIER_BINARY names the executable. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

export interface Cluster {
  /** Returns a node's URL, or throws: without a base URL the SDK calls the hosted service. */
  getNodeUrl(nodeIndex: number): string;
  stopProcesses(): Promise<void>;
}

export async function startCluster(): Promise<Cluster> {
  const binary = process.env.COLDTIER_BINARY ?? "../../target/debug/coldtier";
  const dataDirectory = await mkdtemp(join(tmpdir(), "coldtier-"));
  const options = ["--listen=127.0.0.1:0", "--profile=instant", `--data-dir=${dataDirectory}`];
  const child = spawn(binary, ["dev", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  const nodeUrls: string[] = [];
  for await (const line of createInterface(child.stdout)) {
    const url = /^node\S+ +(\S+) +pid /.exec(line)?.[1];
    if (url !== undefined) nodeUrls.push(url);
    if (line.startsWith("The cluster is ready.")) break;
  }
  return {
    getNodeUrl(nodeIndex) {
      const url = nodeUrls[nodeIndex];
      if (url !== undefined) return url;
      throw new Error(`coldtier dev printed no URL for nodeIndex ${String(nodeIndex)}`);
    },
    async stopProcesses() {
      child.kill();
      await exit;
      await rm(dataDirectory, { recursive: true });
    },
  };
}
