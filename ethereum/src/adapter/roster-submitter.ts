/**
 * Submits the roster that follows the newest sealed committee.
 *
 * The roster of epoch `e + 1` depends only on the sealed state of `e`, on the registrations at the
 * first height of `e`, once that is certified, and on the exclusions. All validators agree on them.
 * Whether a joiner answers differs between validators, so it decides only when that roster is submitted.
 *
 * The adapter is the only writer of rosters, and takes a correction from a file. So each step needs
 * only to compare contents, whatever has happened to the validator's disk or to this process.
 */
import { isDeepStrictEqual } from "node:util";
import type { Logger } from "pino";
import { Problem } from "../problem.ts";
import { type Exclusion, selectCandidates } from "./candidates.ts";
import type { Chain } from "./chain.ts";
import type { TargetSizeReader } from "./committee-size.ts";
import { checkCertified } from "./divergence.ts";
import {
  type Candidate,
  computeRoster,
  type Election,
  isSameRoster,
  isSameSignedRoster,
  type SkipHandler,
} from "./election.ts";
import { Registry } from "./registry.ts";
import { readCorrection } from "./roster-directory.ts";
import type { StakingContract } from "./staking.ts";
import {
  type ElectionState,
  type PublicIdentity,
  ResponseError,
  type ValidatorClient,
} from "./validator-client.ts";

export interface RosterSources {
  readonly chain: Chain;
  readonly validator: ValidatorClient;
  /** Without it, only corrections are submitted. */
  readonly createStaking: (() => StakingContract) | undefined;
  /** Without it, the size stays. */
  readonly readTargetSize?: TargetSizeReader | undefined;
  readonly correctionDirectory: string | undefined;
  readonly exclusions: readonly Exclusion[];
}

export interface RosterStatus {
  readonly epoch: number;
  readonly deferredCount: number;
  /** Why the roster is not submitted yet. */
  readonly withholdingCause: string | undefined;
  /** Whether the roster is a correction. */
  readonly isOverridden: boolean;
}

/** A restart of the validator can change each of these, and an election holds only while none does. */
interface ElectionInputs {
  readonly epoch: number;
  readonly snapshotHeight: number;
  readonly groupKey: string | undefined;
  readonly state: ElectionState;
}

export class RosterSubmitter {
  readonly #sources: RosterSources;
  readonly #logger: Logger;
  #election: (Election & { readonly inputs: ElectionInputs }) | undefined;
  #registry:
    | { readonly registry: Registry; readonly groupKey: string | undefined; readonly epoch: number }
    | undefined;
  /** The epoch of the last step that had a roster. */
  #rosterEpoch: number | undefined;
  /** The last epoch whose sealed committee needs no further comparison with its roster. */
  #comparedEpoch = 0;

  constructor(sources: RosterSources, logger: Logger) {
    this.#sources = sources;
    this.#logger = logger;
  }

  /** Submits the roster unless the validator holds it. Returns undefined if there is none yet. */
  async submitNextRoster(): Promise<RosterStatus | undefined> {
    const { validator, correctionDirectory, createStaking } = this.#sources;
    const { sealed_epoch: sealedEpoch, final_height: finalHeight } = await validator.getStatus();
    if (typeof sealedEpoch !== "number") return undefined;
    const epoch = sealedEpoch + 1;
    const schedule = await validator.getSchedule();
    const snapshotHeight = schedule.first_height + sealedEpoch * schedule.epoch_length;
    const hasStarted = finalHeight !== null && finalHeight >= snapshotHeight;
    const correction = correctionDirectory && readCorrection(correctionDirectory, epoch);
    if (correction) await this.#replaceRoster(epoch, await validator.getRoster(epoch), correction);
    await this.#checkSealedCommittee(sealedEpoch, hasStarted);
    if (correction) {
      this.#rosterEpoch = epoch;
      return { epoch, deferredCount: 0, withholdingCause: undefined, isOverridden: true };
    }
    if (createStaking === undefined) {
      await this.#withdrawRoster(epoch, await validator.getRoster(epoch));
      return undefined;
    }
    if (!hasStarted) return undefined;
    const state = await validator.getElectionState(epoch);
    const inputs = { epoch, snapshotHeight, groupKey: schedule.group_public_key, state };
    if (!isDeepStrictEqual(this.#election?.inputs, inputs)) {
      const election = await this.#runElection(inputs, finalHeight, createStaking);
      this.#election = election && { ...election, inputs };
    }
    if (this.#election === undefined) return undefined;
    this.#rosterEpoch = epoch;
    return this.#submitElection(epoch, this.#election);
  }

  async #submitElection(epoch: number, election: Election): Promise<RosterStatus> {
    const { validator } = this.#sources;
    const { roster, deferredIds, criticalJoiners } = election;
    const held = await validator.getRoster(epoch);
    const isHeld = held !== undefined && isSameSignedRoster(held, roster);
    const withholdingCause = isHeld ? undefined : await this.#probeJoiners(criticalJoiners);
    if (withholdingCause) await this.#withdrawRoster(epoch, held);
    else if (!isHeld) await this.#replaceRoster(epoch, held, roster);
    const deferredCount = deferredIds.length + (withholdingCause ? criticalJoiners.length : 0);
    return { epoch, deferredCount, withholdingCause, isOverridden: false };
  }

  /** A stored roster cannot be deleted, so the sealed members stand in for none. */
  async #withdrawRoster(epoch: number, held: readonly PublicIdentity[] | undefined): Promise<void> {
    if (held)
      await this.#replaceRoster(epoch, held, await this.#sources.validator.getMembers(epoch - 1));
  }

  /** Submits `roster` unless it equals `held`, the validator's. */
  async #replaceRoster(
    epoch: number,
    held: readonly PublicIdentity[] | undefined,
    roster: readonly PublicIdentity[],
  ): Promise<void> {
    if (held && isSameSignedRoster(held, roster)) return;
    await this.#sources.validator.submitRoster(epoch, roster).catch((error: unknown) => {
      const isFixed = error instanceof ResponseError && error.status === 409;
      throw isFixed ? new Problem("roster_mismatch", error.message) : error;
    });
    if (held === undefined) return;
    this.#logger.warn(
      { code: "roster_replaced", epoch },
      "replaced the validator's roster; a correction belongs in --roster-directory",
    );
  }

  /**
   * Throws `roster_mismatch` if `epoch` was sealed with another roster than the validator's: until
   * that epoch has started, and at least once if this process had a roster for it.
   */
  async #checkSealedCommittee(epoch: number, hasStarted: boolean): Promise<void> {
    if (epoch === this.#comparedEpoch || (hasStarted && this.#rosterEpoch !== epoch)) return;
    const { validator } = this.#sources;
    const held = await validator.getRoster(epoch);
    const isMismatch = held && !isSameRoster(held, await validator.getMembers(epoch));
    if (hasStarted || !isMismatch) this.#comparedEpoch = epoch;
    if (!isMismatch) return;
    throw new Problem(
      "roster_mismatch",
      `the sealed committee of epoch ${epoch} differs from this validator's roster: the operators' ` +
        "contracts, committee_size_range, --exclude-registration or corrections differ, or the roster or the handoff was late",
    );
  }

  /** Describes the first of `joiners` that does not answer. */
  async #probeJoiners(joiners: readonly Candidate[]): Promise<string | undefined> {
    for (const { registrationId, identity } of joiners) {
      const cause = await this.#sources.validator.probeIdentity(identity);
      if (cause === undefined) continue;
      return `the joiner of registration ${registrationId} does not answer at ${identity.address}: ${cause}`;
    }
    return undefined;
  }

  /** Returns undefined while the chain node or the validator lacks an input. */
  async #runElection(
    { epoch, snapshotHeight, groupKey, state }: ElectionInputs,
    finalHeight: number,
    createStaking: () => StakingContract,
  ): Promise<Election | undefined> {
    const { chain, validator, readTargetSize, exclusions } = this.#sources;
    const head = await chain.getHead(0);
    const ancestor = await chain.limitHeight(head, finalHeight);
    if (ancestor.height < snapshotHeight) return undefined;
    const certified = await validator.getCertifiedBlock(ancestor.height);
    if (certified === undefined) return undefined;
    await checkCertified(chain, validator, certified, ancestor.block_hash);

    const logger = this.#logger.child({ epoch });
    const onSkip: SkipHandler = (id, reason) =>
      logger.warn({ registration_id: id, reason }, "skipped a registration");
    const members = await validator.getMembers(epoch - 1);
    // After a rollback or a new genesis, the registry knows registrations or verdicts that do not apply.
    const last = this.#registry;
    const registry =
      last && last.groupKey === groupKey && last.epoch <= epoch
        ? last.registry
        : new Registry(createStaking(), validator);
    this.#registry = { registry, groupKey, epoch };
    const { current, ownerships } = await registry.readSnapshot(
      head,
      snapshotHeight,
      epoch,
      onSkip,
    );
    const { absent_indices: absentIndices, genesis_version: genesisVersion } = state;
    const excludedIds = exclusions.flatMap((entry) =>
      entry.firstEpoch <= epoch ? entry.registrationId : [],
    );
    const candidates = selectCandidates(
      current,
      { genesisVersion, members, excludedIds, ownerships },
      onSkip,
    );
    const targetSize = (await readTargetSize?.(head, snapshotHeight)) ?? members.length;
    const [minSize, maxSize] = state.committee_size_range;
    const approvedSize = Math.min(Math.max(targetSize, minSize), maxSize);
    if (approvedSize !== targetSize) {
      logger.warn(
        { code: "size_not_approved", target_size: targetSize, approved_size: approvedSize },
        "the target size is outside the validator's committee_size_range",
      );
    }
    const election = computeRoster({ members, absentIndices }, candidates, onSkip, approvedSize);
    logger.info(
      {
        snapshot_height: snapshotHeight,
        member_count: election.roster.length,
        absent_registration_ids: election.absentIds,
        deferred_registration_ids: election.deferredIds,
      },
      "computed the roster",
    );
    return election;
  }
}
