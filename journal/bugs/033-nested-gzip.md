# Nested gzip kept the TypeScript client's processor busy

**Found by** a model testing with public bug reports.

**How it showed.** 72 kB in four gzip layers decoded to no bytes. 20 s after the calls had returned, the process still used a
whole core.

**Cause.** The `fetch` of Node.js decompresses below the client's size limit, and an abort does not stop its decoders.

**Fix.** In Node.js the default transport is `node:http`, with `Accept-Encoding: identity`, and it refuses an encoded
response. The `imports` of `package.json` select it. Checking the header after `fetch` resolves would be too late, since the
decoders have started by then. The Rust client never decompresses.

**Tests.** `transport.test.ts`.

**Cost.** No compression in Node.js, and a proxy that was set through undici's global dispatcher applies only with the
`fetch` option.
