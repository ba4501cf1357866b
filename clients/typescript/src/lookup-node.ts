/**
 * Host name lookups in Node.js. A process runs only two `dns.lookup` calls at once, in order, and cannot
 * cancel one. So a name whose server does not answer must neither fill the queue nor hold both threads.
 */
import { execFile } from "node:child_process";
import dns, { type LookupOptions } from "node:dns";
import type { LookupFunction } from "node:net";
import { basename } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

type LookupResult = Parameters<Parameters<LookupFunction>[2]>;

/** A lookup that takes this long beside others may be waiting for a thread. */
const CHILD_DELAY_MS = 250;
/** Prints the arguments of a successful lookup's callback. */
const CHILD_SCRIPT = `require("dns").lookup(...JSON.parse(process.argv[1]), (error, ...result) =>
  error ? process.exit(1) : console.log(JSON.stringify([null, ...result])))`;
/** An application that embeds Node.js has another name, and would start again instead of running the script. */
const NODE_EXECUTABLE_PATTERN = /^node(js)?-?\d*(\.exe)?$/i;

const pendingLookups = new Map<string, Promise<LookupResult>>();
const childLookups = new Map<string, Promise<LookupResult>>();
/** The names whose last lookup ended in a timeout or a server failure. They take turns on one thread. */
const failingNames = new Set<string>();
let lastFailingLookup: Promise<unknown> = Promise.resolve();

/** Like `dns.lookup`, but concurrent calls with equal arguments share one lookup. */
export const lookUpHost: LookupFunction = (hostname, options, callback) => {
  const key = JSON.stringify([hostname, options]);
  const lookup = shareLookup(pendingLookups, key, () => scheduleLookup(hostname, options));
  const childLookup = shareLookup(childLookups, key, () =>
    runChildLookup(hostname, options, lookup),
  );
  Promise.race([lookup, childLookup.catch(() => lookup)]).then(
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
async function runChildLookup(
  hostname: string,
  options: LookupOptions,
  lookup: Promise<unknown>,
): Promise<LookupResult> {
  const controller = new AbortController();
  const { signal } = controller;
  void Promise.allSettled([lookup]).then(() => controller.abort());
  await setTimeout(CHILD_DELAY_MS, undefined, { signal });
  if (pendingLookups.size < 2) throw new Error(`no other name delays the lookup of ${hostname}`);
  const { execPath, env } = process;
  if (!NODE_EXECUTABLE_PATTERN.test(basename(execPath)))
    throw new Error(`execPath ${execPath} is not Node.js`);
  const order = `--dns-result-order=${dns.getDefaultResultOrder()}`;
  const { stdout } = await promisify(execFile)(
    execPath,
    [order, "--eval", CHILD_SCRIPT, JSON.stringify([hostname, options])],
    { signal, env: { ...env, NODE_OPTIONS: "" }, windowsHide: true },
  );
  return JSON.parse(stdout);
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
