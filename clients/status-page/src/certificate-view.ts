/** Shows verified certificates: the height, the signer bitmap, the epoch and the recent list. */
import { computeQuorum, type FinalCertificate, type TrustAnchor } from "pelagic-client";
import { createElement, formatInteger, getElement, setText } from "./dom.ts";

const ROW_COUNT = 7;
const MIN_COLUMN_COUNT = 4;

export function renderCertificate(
  anchor: TrustAnchor,
  certificate: FinalCertificate,
  collectorIndex: number | undefined,
): void {
  const { height, round, epoch, signers, committeeSize } = certificate;
  setText("height", formatInteger(height));
  setText("height-note", `Round ${formatInteger(round)}`);
  setText("signer-count", `${signers.length} / ${committeeSize}`);
  setText("signer-note", `Quorum ${computeQuorum(committeeSize)}`);
  const remainingCount = anchor.computeHandoffHeight(epoch) - height;
  setText("epoch", formatInteger(epoch));
  setText("epoch-note", `Heights until the handoff: ${formatInteger(remainingCount)}`);
  const progress = 1 - Number(remainingCount) / Number(anchor.epochLength);
  getElement("epoch-progress").setAttribute("value", progress.toFixed(6));
  renderSignerGrid(certificate, collectorIndex);
  prependRow(certificate);
}

function renderSignerGrid(certificate: FinalCertificate, collectorIndex: number | undefined): void {
  const { committeeSize, height } = certificate;
  const grid = getElement("signer-grid");
  if (grid.childElementCount !== committeeSize) {
    const columnCount = Math.max(Math.ceil(Math.sqrt(committeeSize)), MIN_COLUMN_COUNT);
    grid.style.setProperty("--column-count", String(columnCount));
    const cells = Array.from({ length: committeeSize }, (_, index) =>
      Object.assign(createElement("i"), { title: `Member ${index}` }),
    );
    grid.replaceChildren(...cells);
  }
  const signers = new Set(certificate.signers);
  for (const [index, cell] of Array.from(grid.children).entries()) {
    cell.classList.toggle("signed", signers.has(index));
    cell.classList.toggle("collector", index === collectorIndex);
  }
  setText("grid-note", `height ${formatInteger(height)}`);
}

function prependRow(certificate: FinalCertificate): void {
  const { height, round, epoch, view, signers, blockHash } = certificate;
  const link = createElement("a", formatInteger(height));
  link.href = `v1/certificates/${height}`;
  const numbers = [round, epoch, view, signers.length].map(formatInteger);
  const cells = [link, ...numbers, createElement("code", blockHash)];
  const rows = getElement("certificates");
  rows.prepend(createElement("tr", ...cells.map((content) => createElement("td", content))));
  rows.children[ROW_COUNT]?.remove();
}
