/** Prints the execution gas of each contract call, and that of its whole transaction. */
import {
  encodeCertificateArguments,
  encodeConstructorArguments,
  TrustAnchor,
} from "pelagic-client";
import { getVector, vectors } from "../../clients/test-support/vectors.ts";
import { deployContract } from "./evm.ts";

const CALLS = [
  ["PelagicVerifier", "verifyCertificate", "committee of 4"],
  ["PelagicVerifier", "verifyCertificate", "first height"],
  ["PelagicVerifier", "verifyCertificate", "committee of 1000"],
  ["PelagicVerifier", "verifyCertificate", "with receipt"],
  ["PelagicLightClient", "submitCertificate", "first height"],
  ["PelagicLightClient", "submitCertificate", "first height of epoch 1"],
  ["PelagicLightClient", "submitCertificate", "handoff height of epoch 0"],
] as const;

const constructorArguments = encodeConstructorArguments(new TrustAnchor(vectors.anchor));
const contracts = {
  PelagicVerifier: await deployContract("PelagicVerifier", constructorArguments),
  PelagicLightClient: await deployContract("PelagicLightClient", constructorArguments),
};
const rows = [];
for (const [contract, call, vector] of CALLS) {
  const values = encodeCertificateArguments(getVector(vector).encoded, { includeReceipt: true });
  const { gas, transactionGas } = await contracts[contract].callFunction(call, values);
  rows.push({ call, vector, gas, transactionGas });
}
console.table(rows);
