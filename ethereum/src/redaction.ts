/** Removes credentials from text that a server or a library wrote, before it is logged or served. */

/** A quotation may be truncated, so any part of a secret that has this length is redacted. */
const FRAGMENT_LENGTH = 8;
/** Matches at the start of a word, which may follow an escape sequence. */
const WORD_START = String.raw`(?:(?<![a-z0-9])|(?<=(?:%(?:25)*|\\x|\\u[0-9a-f]{2})[0-9a-f]{2}|\\[bfnrt]))`;

/** By pattern. In one alternation, a fragment would hide a longer match at the same index. */
const fragments = new Map<string, RegExp>();

export function registerSecret(secret: string): void {
  const patterns = [...secret].map(createCharacterPattern);
  // A short secret matches only as a word, since its redaction inside other words would reveal it.
  if (secret !== "" && patterns.length < FRAGMENT_LENGTH) {
    addFragment(`${WORD_START}${patterns.join("")}(?![a-z0-9])`);
  }
  for (let end = FRAGMENT_LENGTH; end <= patterns.length; end++) {
    addFragment(patterns.slice(end - FRAGMENT_LENGTH, end).join(""));
  }
}

function addFragment(pattern: string): void {
  // The lookahead finds overlapping matches.
  fragments.set(pattern, new RegExp(`(?=(${pattern}))`, "gi"));
}

/** Matches `character` and its escapes in a URL, HTML or a string literal, also inside nested JSON. */
function createCharacterPattern(character: string): string {
  if (/[a-z0-9]/i.test(character)) return character;
  const codePoint = character.codePointAt(0) as number;
  const hex = codePoint.toString(16);
  const bytes = [...Buffer.from(character)].map((byte) => byte.toString(16).padStart(2, "0"));
  const units = character.split("").map((unit) => unit.charCodeAt(0).toString(16).padStart(4, "0"));
  const forms = [
    bytes.map((byte) => String.raw`(?:%(?:25)*|\\{1,4}x)${byte}`).join(""),
    units.map((unit) => String.raw`\\{1,4}u${unit}`).join(""),
    String.raw`(?:&|\\{1,4}u0026)(?:amp;)*(?:#0*${codePoint}|#x0*${hex}|[a-z]+\d*);`,
    // Each of up to three layers of JSON doubles a backslash.
    character === "\\"
      ? String.raw`\\{8}|\\{4}|\\{1,2}`
      : String.raw`\\{0,7}` + units.map((unit) => `\\u${unit}`).join(""),
  ];
  // UTF-8 that was decoded as Latin-1.
  if (bytes.length > 1)
    forms.push(bytes.map((byte) => String.raw`(?:\x${byte}|\\{1,4}u00${byte})`).join(""));
  if (codePoint < 0x20) forms.push(String.raw`\\{1,4}[bfnrt]`);
  // A query has `+` for a space.
  if (character === " ") forms.push("\\+");
  if (character === "+") forms.push(" ");
  return `(?:${forms.join("|")})`;
}

export function redactSecrets(text: string): string {
  const matches = [...fragments.values()]
    .flatMap((pattern) => [...text.matchAll(pattern)])
    .sort((left, right) => left.index - right.index);
  let [result, end] = ["", 0];
  for (const { index, 1: fragment = "" } of matches) {
    if (index > end || end === 0) result += `${text.slice(end, index)}[redacted]`;
    end = Math.max(end, index + fragment.length);
  }
  return result + text.slice(end);
}

/** Omits the rejected arguments that a usage error quotes, if they may be a URL, token or key. */
export function redactUsageError(message: string): string {
  return message
    .replace(/(<(?:URL|FILE)>' (?:argument|value)) '.*?'(?= is invalid| from env)/s, "$1")
    .replace(/(unknown option '[^=']+)=.*'/s, "$1'")
    .replace(/\w+:\/\/\S*[^\s']|[0-9a-f]{32,}/gi, "[redacted]");
}
