import { randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer, type Server } from "node:net";
import { waitUntil } from "./helpers.ts";
import { listIntegers } from "./test-chain.ts";

export const PORT_COUNT = 99;
/** The blocks with the default ports of the product and of Ethereum nodes, which the examples of the docs bind later. */
const DEFAULT_GUARD_PORTS = [7400, 8000, 8500];

function listenOnPort(port: number): Promise<Server | undefined> {
  return new Promise((resolve) => {
    const server = createServer().once("error", () => resolve(undefined));
    server.listen(port, "127.0.0.1", () => resolve(server.unref()));
  });
}

/**
 * Returns the first of `PORT_COUNT` free ports. Until this process exits, a listener on the port
 * before them keeps other tests out, as `PortBlock` does in the Rust tests.
 */
export function findFreePorts(): Promise<number> {
  return waitUntil("free ports", async () => {
    const guardPort = randomInt(40, 120) * (PORT_COUNT + 1);
    if (DEFAULT_GUARD_PORTS.includes(guardPort)) return undefined;
    const guard = await listenOnPort(guardPort);
    if (!guard) return undefined;
    const servers = await Promise.all(listIntegers(guardPort + 1, PORT_COUNT).map(listenOnPort));
    await Promise.all(servers.map((server) => server && once(server.close(), "close")));
    if (servers.every(Boolean)) return guardPort + 1;
    guard.close();
    return undefined;
  });
}
