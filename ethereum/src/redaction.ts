/** Removes credentials from text that a server or a library wrote, before it is logged or served. */

/** A quotation may be truncated, so any part of a secret that has this length is redacted. */
const FRAGMENT_LENGTH = 8;

/** Regular expressions. */
const fragments = new Set<string>();

export function registerSecret(secret: string): void {
  const escapeText = (text: string): string => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
  // A short secret matches only as a word, since its redaction inside other words would reveal it.
  if (secret !== "") fragments.add(`(?<![a-z0-9])${escapeText(secret)}(?![a-z0-9])`);
  for (let end = FRAGMENT_LENGTH; end <= secret.length; end++) {
    fragments.add(escapeText(secret.slice(end - FRAGMENT_LENGTH, end)));
  }
}

export function redactSecrets(text: string): string {
  if (fragments.size === 0) return text;
  // The lookahead finds overlapping matches.
  const pattern = new RegExp(`(?=(${[...fragments].join("|")}))`, "gi");
  let [result, end] = ["", 0];
  for (const { index, 1: fragment = "" } of text.matchAll(pattern)) {
    if (index > end || end === 0) result += `${text.slice(end, index)}[redacted]`;
    end = Math.max(end, index + fragment.length);
  }
  return result + text.slice(end);
}

/** Omits the rejected arguments that a usage error quotes, if they may be a URL, token or key. */
export function redactUsageError(message: string): string {
  return message
    .replace(/(<URL>' (?:argument|value)) '.*?'(?= is invalid| from env)/s, "$1")
    .replace(/(unknown option '[^=']+)=.*'/s, "$1'")
    .replace(/\w+:\/\/\S*[^\s']|[0-9a-f]{32,}/gi, "[redacted]");
}
