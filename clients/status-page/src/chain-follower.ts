/** The newest consecutive certificates, each verified in this browser. */
import {
  EndpointsError,
  type FinalCertificate,
  type PelagicClient,
  type PelagicError,
} from "pelagic-client";
import { FAILURE_TEXTS } from "./api.ts";

export const WINDOW_SIZE = 20;

export class ChainFollower {
  /** Newest first. */
  certificates: readonly FinalCertificate[] = [];
  /** Why the last response was invalid, if it was. */
  rejection: PelagicError | undefined;

  /** Fetches the heights up to `finalHeight`, skipping any that are already outside the window. */
  async advanceToHeight(client: PelagicClient, finalHeight: number): Promise<void> {
    const knownHeight = Number(this.certificates[0]?.height ?? client.anchor.firstHeight - 1n);
    const count = Math.min(finalHeight - knownHeight, WINDOW_SIZE);
    if (count <= 0) return;
    try {
      const range = await client.getRange(finalHeight - count + 1, count).catch((error) => {
        if (findRejection(error) || count === 1) throw error;
        // A server that is backfilling may store only the newest height.
        return client.getRange(finalHeight, 1);
      });
      const hasGap = Number(range[0]?.height) > knownHeight + 1;
      this.certificates = [...range.reverse(), ...(hasGap ? [] : this.certificates)].slice(
        0,
        WINDOW_SIZE,
      );
      this.rejection = undefined;
    } catch (error) {
      this.rejection = findRejection(error) ?? this.rejection;
    }
  }
}

/** Returns why the server's response was invalid, or undefined if the server was unavailable. */
export function findRejection(error: unknown): PelagicError | undefined {
  const cause = error instanceof EndpointsError ? error.failures[0]?.error : undefined;
  return cause && (cause.code in FAILURE_TEXTS || cause.code === "not_final") ? undefined : cause;
}
