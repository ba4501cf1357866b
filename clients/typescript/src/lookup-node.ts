/**
 * Host name lookups in Node.js. A process runs only two `dns.lookup` calls at once, in order, and cannot
 * cancel one. So a name whose server does not answer must neither fill the queue nor hold both threads.
 */
import { execFile } from "node:child_process";
import dns, { type LookupOptions } from "node:dns";
import { isIP, type LookupFunction } from "node:net";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

type LookupResult = Parameters<Parameters<LookupFunction>[2]>;

/** A lookup that takes this long beside others may be waiting for a thread. */
const GETENT_DELAY_MS = 250;

const pendingLookups = new Map<string, Promise<LookupResult>>();
const getentLookups = new Map<string, Promise<LookupResult>>();
/** The names whose last lookup ended in a timeout or a server failure. They take turns on one thread. */
const failingNames = new Set<string>();
let lastFailingLookup: Promise<unknown> = Promise.resolve();

/** Like `dns.lookup`, but concurrent calls with equal arguments share one lookup. */
export const lookUpHost: LookupFunction = (hostname, options, callback) => {
  const key = JSON.stringify([hostname, options]);
  const lookup = shareLookup(pendingLookups, key, () => scheduleLookup(hostname, options));
  const getentLookup = shareLookup(getentLookups, key, () => runGetent(hostname, options, lookup));
  Promise.race([lookup, getentLookup.catch(() => lookup)]).then(
    (result) => callback(...result),
    (error) => callback(error, []),
  );
};

function shareLookup(
  lookups: Map<string, Promise<LookupResult>>,
  key: string,
  startLookup: () => Promise<LookupResult>,
): Promise<LookupResult> {
  const lookup = lookups.get(key) ?? startLookup().finally(() => lookups.delete(key));
  lookups.set(key, lookup);
  return lookup;
}

/** Asks the same resolver from another process, if other names may be delaying `lookup`. Otherwise it throws. */
async function runGetent(
  hostname: string,
  options: LookupOptions,
  lookup: Promise<unknown>,
): Promise<LookupResult> {
  const controller = new AbortController();
  const { signal } = controller;
  void Promise.allSettled([lookup]).then(() => controller.abort());
  await setTimeout(GETENT_DELAY_MS, undefined, { signal });
  if (pendingLookups.size < 2) throw new Error(`no other name delays the lookup of ${hostname}`);
  const { stdout } = await promisify(execFile)("getent", ["--", "ahosts", hostname], { signal });
  const addresses = (stdout.match(/^\S+(?=\s+STREAM)/gm) ?? [])
    .map((address) => ({ address, family: isIP(address) }))
    .filter(({ family }) => family && (!options.family || family === options.family));
  const [first] = addresses;
  if (!first) throw new Error(`getent has no address for ${hostname}`);
  return options.all ? [null, addresses] : [null, first.address, first.family];
}

function scheduleLookup(hostname: string, options: LookupOptions): Promise<LookupResult> {
  if (!failingNames.has(hostname)) return runLookup(hostname, options);
  const lookup = lastFailingLookup.then(() => runLookup(hostname, options));
  lastFailingLookup = Promise.allSettled([lookup]);
  return lookup;
}

function runLookup(hostname: string, options: LookupOptions): Promise<LookupResult> {
  return new Promise((resolve) =>
    dns.lookup(hostname, options, (...result) => {
      if (result[0]?.code === "EAI_AGAIN") failingNames.add(hostname);
      else failingNames.delete(hostname);
      resolve(result);
    }),
  );
}
