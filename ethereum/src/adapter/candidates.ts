/** Selects the registrations that can be in the roster of an epoch. */
import {
  type Candidate,
  computeFingerprint,
  getSequence,
  normalizeHex,
  type SkipHandler,
} from "./election.ts";
import {
  findFirstRegistrationId,
  findNewFingerprints,
  type RegistrationOrigin,
} from "./former-network.ts";
import type { Registration } from "./staking.ts";
import type { PublicIdentity, ValidatorClient } from "./validator-client.ts";

/** Verdicts on an identity that has passed the signature check, but cannot enter this roster. */
const ADMISSION_CODES = [
  "unsigned",
  "expired",
  "not_yet_valid",
  "initial_key_used",
  "stale_sequence",
  "wrong_chain",
];

const FORMER_NETWORK_REFUSAL = {
  code: "former_network",
  message:
    "it names no chain, and no quorum of genesis members has registered before it; if the keys are unused, their owner installs this chain's genesis file, runs `pelagic keygen --reuse-keys` and registers again",
};

/** The operators' agreement to ignore a registration in the rosters from `firstEpoch` on. */
export interface Exclusion {
  readonly registrationId: number;
  readonly firstEpoch: number;
}

export interface ValidRegistration extends Omit<Registration, "identityText" | "joinHeight"> {
  /** Its owner has signed its `staker` and `validity`, if it has them. */
  readonly identity: PublicIdentity;
  /** Whether the keys entered this chain with the `staker` of `identity`. */
  readonly hasFirstStaker?: boolean;
  /** With `hasFirstStaker`, the sequence that the genesis lists, which may exceed that of `identity`. */
  readonly genesisSequence?: number;
  /** Why `identity` itself cannot be in the roster. */
  readonly refusal?: {
    readonly code: string;
    readonly message: string;
    readonly precedes_genesis?: boolean;
  };
}

export interface SelectionContext {
  readonly epoch: number;
  readonly firstHeight: number;
  /** The sealed committee of `epoch - 1`. */
  readonly members: readonly PublicIdentity[];
  readonly exclusions: readonly Exclusion[];
}

/** Throws if the validator gives no verdict, since a guess would make this roster differ. */
export async function selectCandidates(
  validator: ValidatorClient,
  { epoch, firstHeight, members, exclusions }: SelectionContext,
  registrations: readonly Registration[],
  onSkip: SkipHandler,
): Promise<Candidate[]> {
  const valid: (ValidRegistration & RegistrationOrigin)[] = [];
  for (const registration of registrations) {
    const { id, hasEnded, identityText } = registration;
    const identity = parseObject(identityText);
    let reason = "the identity is not a JSON object";
    if (identity) {
      const verdict = await validator.checkCandidate(epoch, identity);
      if (verdict.valid || ADMISSION_CODES.includes(verdict.code)) {
        const refusal = verdict.valid ? undefined : verdict;
        valid.push({
          ...registration,
          identity,
          hasFirstStaker: verdict.has_first_staker,
          genesisSequence: verdict.genesis_sequence,
          genesisIndex: verdict.genesisIndex,
          genesisVersion: verdict.genesisVersion,
          refusal,
        });
        continue;
      }
      reason = `${verdict.code}: ${verdict.message}`;
    }
    if (!hasEnded) onSkip(id, reason);
  }
  const excludedIds = exclusions.flatMap((entry) =>
    entry.firstEpoch <= epoch ? entry.registrationId : [],
  );
  const origins = valid.filter(({ identity, owner }) =>
    isSameAccount(identity.staker ?? owner, owner),
  );
  const firstId = findFirstRegistrationId(origins, firstHeight, members.length);
  const newFingerprints = findNewFingerprints(origins, firstHeight, members.length);
  const judged = valid.map((registration) => {
    const { id, identity, refusal } = registration;
    if (refusal?.precedes_genesis && newFingerprints.has(computeFingerprint(identity)))
      return { ...registration, refusal: undefined };
    return id >= firstId || identity.genesis_hash
      ? registration
      : { ...registration, refusal: refusal ?? FORMER_NETWORK_REFUSAL };
  });
  return filterRegistrations(judged, excludedIds, onSkip, members);
}

/**
 * Returns the current registrations that are neither excluded nor copies by another account. A
 * refused identity with the keys of one of `members` counts as stake on its sealed identity. So does
 * another staker's, until the confirmed staker has withdrawn.
 */
export function filterRegistrations(
  registrations: readonly ValidRegistration[],
  excludedIds: readonly number[],
  onSkip: SkipHandler,
  members: readonly PublicIdentity[],
): Candidate[] {
  const sealedIdentities = new Map(members.map((member) => [computeFingerprint(member), member]));
  const stakersByFingerprint = findStakers(registrations);
  const candidates: Candidate[] = [];
  for (const { id, owner, identity, refusal } of registrations.filter(
    ({ hasEnded }) => !hasEnded,
  )) {
    const fingerprint = computeFingerprint(identity);
    const stakers = stakersByFingerprint.get(fingerprint);
    const sealed = sealedIdentities.get(fingerprint);
    const isOverruled = sealed && stakers?.controller && !isSameAccount(stakers.controller, owner);
    const admissible = refusal || isOverruled ? sealed : identity;
    const otherStakers = [identity.staker ? [identity.staker] : [], stakers?.accounts ?? []].find(
      (accounts) =>
        accounts.length > 0 && !accounts.some((account) => isSameAccount(account, owner)),
    );
    if (excludedIds.includes(id)) onSkip(id, "--exclude-registration names it");
    else if (otherStakers)
      onSkip(id, `wrong_staker: its owner is ${owner}, expected ${otherStakers.join(" or ")}`);
    else if (admissible) candidates.push({ registrationId: id, identity: admissible });
    else if (refusal) onSkip(id, `${refusal.code}: ${refusal.message}`);
  }
  return candidates;
}

interface Stakers {
  /** The accounts whose stake counts. */
  readonly accounts: readonly string[];
  /** The confirmed staker, if it has a current registration. */
  readonly controller: string | undefined;
}

/**
 * Returns the stakers by fingerprint. An account binds keys by registering an identity that names it;
 * a member's identity is also valid without its signed fields, so each copy need not name one.
 *
 * The confirmed staker is that of the newest identity that names this chain, or else the one with
 * which the keys entered it, and excludes the others. A later identity that names no chain may be
 * the owner's move or a trial chain's, so its staker is added to that first one.
 */
function findStakers(registrations: readonly ValidRegistration[]): Map<string, Stakers> {
  const groups = new Map<string, ValidRegistration[]>();
  for (const registration of registrations) {
    const fingerprint = computeFingerprint(registration.identity);
    const group = groups.get(fingerprint) ?? [];
    group.push(registration);
    groups.set(fingerprint, group);
  }
  const stakers = new Map<string, Stakers>();
  for (const [fingerprint, group] of groups) {
    const bindings = group
      .filter(({ refusal }) => refusal?.code !== "wrong_chain")
      .filter(({ identity: { staker }, owner }) => staker && isSameAccount(staker, owner))
      .sort((left, right) => getSequence(left.identity) - getSequence(right.identity));
    const forThisChain = bindings.findLast(({ identity }) => identity.genesis_hash);
    const confirmed = forThisChain ?? bindings.findLast(({ hasFirstStaker }) => hasFirstStaker);
    const isLater = ({ identity }: ValidRegistration): boolean =>
      !confirmed ||
      (!forThisChain &&
        getSequence(identity) > (confirmed.genesisSequence ?? getSequence(confirmed.identity)));
    const counted = bindings.filter((binding) => binding === confirmed || isLater(binding));
    stakers.set(fingerprint, {
      accounts: [...new Set(counted.map(({ owner }) => owner))],
      controller: group.find(({ owner, hasEnded }) => owner === confirmed?.owner && !hasEnded)
        ?.owner,
    });
  }
  return stakers;
}

function isSameAccount(left: string, right: string): boolean {
  return normalizeHex(left) === normalizeHex(right);
}

function parseObject(text: string): PublicIdentity | undefined {
  try {
    // `trim` also removes a byte order mark.
    return text.trim().startsWith("{") ? JSON.parse(text.trim()) : undefined;
  } catch {
    return undefined;
  }
}
