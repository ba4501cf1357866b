/** The rosters that the operators have agreed on in place of the computed ones. */
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { createFileParser } from "../options.ts";
import { describeError, Problem } from "../problem.ts";
import type { PublicIdentity } from "./validator-client.ts";

const readRosterFile = createFileParser((text): PublicIdentity[] => {
  let members: unknown;
  try {
    ({ members } = JSON.parse(text));
  } catch {
    // The parser's message quotes the text, which may be a secret key by mistake.
  }
  if (Array.isArray(members) && members.every((member) => typeof member?.address === "string"))
    return members;
  throw new Error('Expected the output of `pelagic roster`: {"members": [...]}.');
});

/**
 * Returns the members in `EPOCH.json`, or undefined if `directory` has no such file. Any other failure
 * throws, since the computed roster would then undo a correction.
 */
export function readCorrection(directory: string, epoch: number): PublicIdentity[] | undefined {
  const name = `${epoch}.json`;
  try {
    return readdirSync(directory).includes(name)
      ? readRosterFile(join(directory, name))
      : undefined;
  } catch (error) {
    throw new Problem(
      "invalid_roster_file",
      `${name} of --roster-directory is unusable: ${describeError(error)}`,
    );
  }
}
