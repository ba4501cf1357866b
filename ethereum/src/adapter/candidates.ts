/** Selects the registrations that can be in the roster of an epoch. */
import type { Candidate, SkipHandler } from "./election.ts";
import type { Registration } from "./staking.ts";
import type { PublicIdentity, ValidatorClient } from "./validator-client.ts";

/** The operators' agreement to ignore a registration in the rosters from `firstEpoch` on. */
export interface Exclusion {
  readonly registrationId: number;
  readonly firstEpoch: number;
}

/** Throws if the validator gives no verdict, since a guess would make this roster differ. */
export async function selectCandidates(
  validator: ValidatorClient,
  epoch: number,
  registrations: readonly Registration[],
  exclusions: readonly Exclusion[],
  onSkip: SkipHandler,
): Promise<Candidate[]> {
  const candidates: Candidate[] = [];
  for (const { id, identityText } of registrations) {
    const identity = parseObject(identityText);
    if (exclusions.some((entry) => entry.registrationId === id && entry.firstEpoch <= epoch)) {
      onSkip(id, "--exclude-registration names it");
    } else if (identity === undefined) {
      onSkip(id, "the identity is not a JSON object");
    } else {
      const verdict = await validator.checkCandidate(epoch, identity);
      if (verdict.valid) candidates.push({ registrationId: id, identity });
      else onSkip(id, `${verdict.code}: ${verdict.message}`);
    }
  }
  return candidates;
}

function parseObject(text: string): PublicIdentity | undefined {
  try {
    // `trim` also removes a byte order mark.
    return text.trim().startsWith("{") ? JSON.parse(text.trim()) : undefined;
  } catch {
    return undefined;
  }
}
