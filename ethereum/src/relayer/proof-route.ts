/** `PUT /v1/proofs/{height}`: records a final height. It spends gas, so it requires a token. */
import { createHash, timingSafeEqual } from "node:crypto";
import type { ErrorRequestHandler } from "express";
import { type ErrorCode, type PelagicClient, PelagicError } from "pelagic-client";
import { Problem } from "../problem.ts";
import { redactSecrets } from "../redaction.ts";
import type { Service } from "../service.ts";
import type { LightClient } from "./light-client.ts";

const MAX_REQUEST_COUNT = 64;
/** No further request may come, so a failed proof is a problem for this long. Alerts take a minute. */
const PROBLEM_DURATION_MS = 120_000;
const PROBLEM_CHECK_INTERVAL_MS = 100;
const INVALID_HEIGHT_MESSAGE = "height is not an unsigned integer";
const CLIENT_ERROR_STATUSES: Partial<Record<ErrorCode, number>> = {
  invalid_argument: 400,
  not_final: 404,
};

export function addProofRoute(
  service: Service,
  client: PelagicClient,
  lightClient: LightClient,
  token: string | undefined,
): void {
  const waitingGauge = service.createGauge("waiting_proofs", "Proofs that await a transaction.");
  let requestCount = 0;
  let failure: { readonly problem: Problem; readonly timeMs: number } | undefined;
  void service.repeatTask("proofs", PROBLEM_CHECK_INTERVAL_MS, async () => {
    if (failure && performance.now() - failure.timeMs < PROBLEM_DURATION_MS) throw failure.problem;
  });
  const { app, logger } = service;
  app.put("/v1/proofs/:height", async (request, response) => {
    const sendError = (status: number, code: string, message: string): unknown =>
      response.status(status).json({ error: { code, message: redactSecrets(message) } });
    if (!isAuthorized(request.headers.authorization, token)) {
      response.header("www-authenticate", "Bearer");
      return sendError(401, "unauthorized", "expected the bearer token in --proof-token-file");
    }
    if (!/^\d+$/.test(request.params.height)) {
      return sendError(400, "invalid_argument", INVALID_HEIGHT_MESSAGE);
    }
    if (requestCount === MAX_REQUEST_COUNT) {
      return sendError(429, "backlog_full", `${MAX_REQUEST_COUNT} proofs are already in progress`);
    }
    requestCount++;
    try {
      const certificate = await client.getCertificate(BigInt(request.params.height));
      waitingGauge.inc();
      const proof = {
        height: Number(certificate.height),
        block_hash: certificate.blockHash,
        transaction_hash: await lightClient
          .recordCertificate(() => certificate)
          .finally(() => waitingGauge.dec()),
      };
      failure = undefined;
      logger.info(proof, "proved a height");
      return response.json(proof);
    } catch (error) {
      const problem = error instanceof PelagicError ? error : Problem.fromError(error);
      if (problem instanceof Problem) failure = { problem, timeMs: performance.now() };
      const { code, message } = problem;
      return sendError(CLIENT_ERROR_STATUSES[code as ErrorCode] ?? 503, code, message);
    } finally {
      requestCount--;
    }
  });
  // Express decodes the height before it calls the route.
  const handleDecodingError: ErrorRequestHandler = (error, _request, response, next) => {
    if (!(error instanceof URIError)) return next(error);
    return response
      .status(400)
      .json({ error: { code: "invalid_argument", message: INVALID_HEIGHT_MESSAGE } });
  };
  app.use(handleDecodingError);
}

/** Compares digests, which hides the token's length as well as its content. */
function isAuthorized(header: string | undefined, token: string | undefined): boolean {
  const credential = /^Bearer +(\S+)$/i.exec(header ?? "")?.[1];
  if (credential === undefined || token === undefined) return false;
  const computeDigest = (text: string): Buffer => createHash("sha256").update(text).digest();
  return timingSafeEqual(computeDigest(credential), computeDigest(token));
}
