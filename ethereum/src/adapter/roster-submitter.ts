/**
 * Submits the roster that follows the newest sealed committee.
 *
 * The roster of epoch `e + 1` depends only on the sealed state of `e`, on the registrations at the
 * first height of `e`, once that is certified, and on the exclusions. All validators agree on them.
 * Whether a joiner answers differs between validators, so it decides only when that roster is submitted.
 */
import type { Logger } from "pino";
import { Problem } from "../problem.ts";
import { type Exclusion, selectCandidates } from "./candidates.ts";
import type { Chain } from "./chain.ts";
import { checkCertified } from "./divergence.ts";
import {
  type Candidate,
  computeRoster,
  type Election,
  isSameRoster,
  type SkipHandler,
} from "./election.ts";
import { RosterHistory } from "./roster-history.ts";
import type { StakingContract } from "./staking.ts";
import { ResponseError, type ValidatorClient } from "./validator-client.ts";

export interface RosterSources {
  readonly chain: Chain;
  readonly validator: ValidatorClient;
  readonly staking: StakingContract;
  readonly exclusions: readonly Exclusion[];
}

export interface RosterStatus {
  readonly epoch: number;
  readonly deferredCount: number;
  /** Why the roster is not submitted yet. */
  readonly withholdingCause: string | undefined;
  /** Whether the validator holds another roster than the computed one. */
  readonly isOverridden: boolean;
}

export class RosterSubmitter {
  readonly #sources: RosterSources;
  readonly #logger: Logger;
  #election: (Election & { readonly epoch: number }) | undefined;
  /** By epoch. */
  readonly #histories = new Map<number, RosterHistory>();
  /** The last epoch whose sealed committee needs no further comparison with its roster. */
  #comparedEpoch = 0;

  constructor(sources: RosterSources, logger: Logger) {
    this.#sources = sources;
    this.#logger = logger;
  }

  /**
   * Submits the roster only if the validator has none, as after the loss of its disk, so that an
   * operator's correction stays. Restores a correction that a disk loss or rollback has undone.
   * Returns undefined if the roster's inputs are not final yet.
   */
  async submitNextRoster(): Promise<RosterStatus | undefined> {
    const { validator } = this.#sources;
    const { sealed_epoch: sealedEpoch, final_height: finalHeight } = await validator.getStatus();
    if (typeof sealedEpoch !== "number" || typeof finalHeight !== "number") return undefined;
    const epoch = sealedEpoch + 1;
    if (this.#election?.epoch !== epoch) {
      const election = await this.#runElection(epoch, finalHeight);
      if (election === undefined) return undefined;
      this.#election = { ...election, epoch };
      // A validator that was rolled back reaches the later epochs again.
      for (const key of this.#histories.keys()) if (key < epoch) this.#histories.delete(key);
    }
    const { roster, deferredIds, criticalJoiners } = this.#election;
    const history = this.#histories.get(epoch) ?? new RosterHistory();
    this.#histories.set(epoch, history);
    const needsProbe =
      !history.getCorrection(roster) &&
      criticalJoiners.length > 0 &&
      !(await validator.getRoster(epoch));
    const probeFailure = needsProbe ? await this.#probeJoiners(criticalJoiners) : undefined;
    // An operator may have submitted a roster during the probe.
    const held = await validator.getHeldRoster(epoch);
    const isCurrent = held !== undefined && history.recordRoster(held);
    const correction = history.getCorrection(roster);
    const withholdingCause = held ? undefined : probeFailure;
    if (!isCurrent && withholdingCause === undefined) {
      await validator
        .submitRosterIfAbsent(epoch, correction ?? roster, held?.revision)
        .catch((error: unknown) => {
          const isFixed = error instanceof ResponseError && error.status === 409;
          throw isFixed ? new Problem("roster_mismatch", error.message) : error;
        });
    }
    const isOverridden = correction !== undefined;
    const deferredCount = deferredIds.length + (withholdingCause ? criticalJoiners.length : 0);
    return { epoch, deferredCount, withholdingCause, isOverridden };
  }

  /**
   * Throws `roster_mismatch` if `epoch` was sealed with another roster than the validator's: until
   * that epoch has started, and at least once if this process ran its election.
   */
  async #checkSealedCommittee(epoch: number, hasStarted: boolean): Promise<void> {
    if (epoch === this.#comparedEpoch || (hasStarted && this.#election?.epoch !== epoch)) return;
    const { validator } = this.#sources;
    const held = await validator.getRoster(epoch);
    const isMismatch = held && !isSameRoster(held, await validator.getMembers(epoch));
    if (hasStarted || !isMismatch) this.#comparedEpoch = epoch;
    if (!isMismatch) return;
    throw new Problem(
      "roster_mismatch",
      `the sealed committee of epoch ${epoch} differs from this validator's roster: the operators' ` +
        "--staking-contract or --exclude-registration differ, or the roster or the handoff was late",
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

  async #runElection(epoch: number, finalHeight: number): Promise<Election | undefined> {
    const { chain, validator, staking, exclusions } = this.#sources;
    const schedule = await validator.getSchedule();
    const snapshotHeight = schedule.first_height + (epoch - 1) * schedule.epoch_length;
    await this.#checkSealedCommittee(epoch - 1, finalHeight >= snapshotHeight);
    if (finalHeight < snapshotHeight) return undefined;
    const head = await chain.getHead(0);
    const ancestor = await chain.limitHeight(head, finalHeight);
    if (ancestor.height < snapshotHeight) return undefined;
    const certified = await validator.getCertifiedBlock(ancestor.height);
    if (certified === undefined) return undefined;
    await checkCertified(chain, validator, certified, ancestor.block_hash);

    const logger = this.#logger.child({ epoch });
    const onSkip: SkipHandler = (id, reason) =>
      logger.warn({ registration_id: id, reason }, "skipped a registration");
    const [members, absentIndices] = await Promise.all([
      validator.getMembers(epoch - 1),
      validator.getAbsentIndices(epoch),
    ]);
    const registrations = await staking.rankRegistrations(head, snapshotHeight);
    const candidates = await selectCandidates(
      validator,
      { epoch, firstHeight: schedule.first_height, members, exclusions },
      registrations,
      onSkip,
    );
    const election = computeRoster({ members, absentIndices }, candidates, onSkip);
    logger.info(
      {
        snapshot_height: snapshotHeight,
        absent_registration_ids: election.absentIds,
        deferred_registration_ids: election.deferredIds,
      },
      "computed the roster",
    );
    return election;
  }
}
