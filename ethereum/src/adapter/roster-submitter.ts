/**
 * Submits the roster that follows the newest sealed committee.
 *
 * The roster of epoch `e + 1` depends only on the sealed committee of `e` and on the candidates at
 * the first height of `e`, once that is certified. All validators agree on both.
 */
import type { Logger } from "pino";
import { Problem } from "../problem.ts";
import type { Chain } from "./chain.ts";
import { checkCertified } from "./divergence.ts";
import { computeRoster, type SkipHandler } from "./election.ts";
import type { StakingContract } from "./staking.ts";
import { type PublicIdentity, ResponseError, type ValidatorClient } from "./validator-client.ts";

export class RosterSubmitter {
  readonly #chain: Chain;
  readonly #validator: ValidatorClient;
  readonly #staking: StakingContract;
  readonly #logger: Logger;
  #roster: { readonly epoch: number; readonly members: PublicIdentity[] } | undefined;

  constructor(chain: Chain, validator: ValidatorClient, staking: StakingContract, logger: Logger) {
    this.#chain = chain;
    this.#validator = validator;
    this.#staking = staking;
    this.#logger = logger;
  }

  /**
   * Returns the roster's epoch, or undefined if its inputs are not final yet. Each call submits the
   * roster again, since the validator may have lost its disk.
   */
  async submitNextRoster(): Promise<number | undefined> {
    const { sealed_epoch: sealedEpoch, final_height: finalHeight } =
      await this.#validator.getStatus();
    if (typeof sealedEpoch !== "number" || typeof finalHeight !== "number") return undefined;
    const epoch = sealedEpoch + 1;
    if (this.#roster?.epoch !== epoch) {
      const members = await this.#computeSuccessor(sealedEpoch, finalHeight);
      if (members === undefined) return undefined;
      this.#roster = { epoch, members };
    }
    try {
      await this.#validator.submitRoster(epoch, this.#roster.members);
      return epoch;
    } catch (error) {
      const isFixed = error instanceof ResponseError && error.status === 409;
      throw isFixed ? new Problem("roster_mismatch", error.message) : error;
    }
  }

  async #computeSuccessor(
    sealedEpoch: number,
    finalHeight: number,
  ): Promise<PublicIdentity[] | undefined> {
    const [chain, validator] = [this.#chain, this.#validator];
    const [schedule, head] = await Promise.all([validator.getSchedule(), chain.getHead(0)]);
    const snapshotHeight = schedule.first_height + sealedEpoch * schedule.epoch_length;
    const ancestor = await chain.limitHeight(head, finalHeight);
    if (ancestor.height < snapshotHeight) return undefined;
    const certified = await validator.getCertifiedBlock(ancestor.height);
    if (certified === undefined) return undefined;
    await checkCertified(chain, validator, certified, ancestor.block_hash);

    const logger = this.#logger.child({ epoch: sealedEpoch + 1 });
    const onSkip: SkipHandler = (id, reason) =>
      logger.warn({ registration_id: id, reason }, "skipped a registration");
    const members = await validator.getMembers(sealedEpoch);
    const candidates = this.#staking.iterateCandidates(head.block_hash, snapshotHeight, onSkip);
    const roster = await computeRoster(members, candidates, onSkip);
    logger.info({ snapshot_height: snapshotHeight }, "computed the roster");
    return roster;
  }
}
