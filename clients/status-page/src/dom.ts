/** DOM helpers. Text from the server is only ever inserted as text nodes. */

export function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has id ${id}`);
  return element;
}

export function setText(id: string, text: string): void {
  const element = getElement(id);
  // An unchanged live region must not be announced again.
  if (element.textContent !== text) element.textContent = text;
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

/** Fills the description list `id`, omitting the facts that have no value. */
export function setFacts(
  id: string,
  facts: Record<string, string | number | null | undefined>,
): void {
  const children = Object.entries(facts).flatMap(([term, value]) =>
    value === undefined || value === null
      ? []
      : [createElement("dt", term), createElement("dd", String(value))],
  );
  getElement(id).replaceChildren(...children);
}

export function formatInteger(value: number | bigint): string {
  return value.toLocaleString("en-US", { maximumFractionDigits: 0 });
}
