/**
 * Keeps what an election needs of all past registrations, so that its cost follows the current ones.
 *
 * An ended registration is read once. It is checked at most once: when its keys first have a current one.
 */
import {
  type CheckedRegistration,
  isAuthentic,
  isSelfStaked,
  type Ownership,
  type ParsedRegistration,
  updateOwnership,
} from "./candidates.ts";
import type { Header } from "./chain.ts";
import { computeFingerprint, KEY_FIELDS, type SkipHandler } from "./election.ts";
import type { Registration, StakingContract } from "./staking.ts";
import type { ValidatorClient, Verdict } from "./validator-client.ts";

/** Candidates per request. Each takes the validator a pairing. */
const BATCH_SIZE = 64;

export interface Snapshot {
  /** Best first. */
  readonly current: readonly CheckedRegistration[];
  /** By fingerprint. */
  readonly ownerships: ReadonlyMap<string, Ownership>;
}

/** It serves one genesis, and snapshots at heights that do not fall. */
export class Registry {
  readonly #staking: StakingContract;
  readonly #validator: ValidatorClient;
  /** By fingerprint, the ended registrations that may be claims. */
  readonly #unchecked = new Map<string, ParsedRegistration[]>();
  readonly #ownerships = new Map<string, Ownership>();

  constructor(staking: StakingContract, validator: ValidatorClient) {
    this.#staking = staking;
    this.#validator = validator;
  }

  /**
   * Returns the registrations at `snapshotHeight`, judged for the roster of `epoch`. Throws if the
   * validator gives no verdict, since a guess would make this roster differ.
   */
  async readSnapshot(
    head: Header,
    snapshotHeight: number,
    epoch: number,
    onSkip: SkipHandler,
  ): Promise<Snapshot> {
    const ranking = await this.#staking.rankRegistrations(head, snapshotHeight, (ended) =>
      this.#addEnded(ended),
    );
    const parsed = ranking.flatMap((registration) => {
      const result = parseRegistration(registration);
      if (!result)
        onSkip(registration.id, "malformed: the identity is not a JSON object with three keys");
      return result ?? [];
    });
    const current = await this.#checkRegistrations(epoch, parsed);
    // Other keys have no candidate, and their verdicts may change with the committee.
    const fingerprints = new Set(
      current.flatMap(({ verdict, fingerprint }) => (isAuthentic(verdict) ? fingerprint : [])),
    );
    await this.#checkRegistrations(
      epoch,
      [...fingerprints].flatMap((fingerprint) => this.#unchecked.get(fingerprint) ?? []),
    );
    for (const fingerprint of fingerprints) this.#unchecked.delete(fingerprint);
    return { current, ownerships: this.#ownerships };
  }

  #addEnded(registration: Registration): void {
    const parsed = parseRegistration(registration);
    if (!parsed || !isSelfStaked(parsed)) return;
    const group = this.#unchecked.get(parsed.fingerprint) ?? [];
    this.#unchecked.set(parsed.fingerprint, group);
    group.push(parsed);
  }

  /** Adds a verdict to each of `registrations`, and records what it says about the staker. */
  async #checkRegistrations(
    epoch: number,
    registrations: readonly ParsedRegistration[],
  ): Promise<CheckedRegistration[]> {
    const checked: CheckedRegistration[] = [];
    for (let start = 0; start < registrations.length; start += BATCH_SIZE) {
      const batch = registrations.slice(start, start + BATCH_SIZE);
      const verdicts = await this.#validator.checkCandidates(
        epoch,
        batch.map(({ identity }) => identity),
      );
      checked.push(
        ...batch.map((entry, index) => ({ ...entry, verdict: verdicts[index] as Verdict })),
      );
    }
    for (const entry of checked) {
      const ownership = updateOwnership(this.#ownerships.get(entry.fingerprint) ?? {}, entry);
      this.#ownerships.set(entry.fingerprint, ownership);
    }
    return checked;
  }
}

function parseRegistration({
  id,
  owner,
  identityText,
}: Registration): ParsedRegistration | undefined {
  try {
    // `trim` also removes a byte order mark.
    const identity = JSON.parse(identityText.trim());
    if (KEY_FIELDS.some((field) => typeof identity[field] !== "string")) return undefined;
    return { id, owner, identity, fingerprint: computeFingerprint(identity) };
  } catch {
    return undefined;
  }
}
