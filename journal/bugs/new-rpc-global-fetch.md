# The connectors' other requests used the global `fetch`

- **Found by** a model reading the fixes of the TypeScript client.
- **Symptom.** JSON-RPC and validator requests were decompressed, and followed redirects. Nested compression occupies the process after its timeout,
  and a redirect sends a request to a host that the operator never named.
- **Cause.** Only the requests to relays had moved to the client's `node:http` transport, which sent only `GET`.
- **Fix.** That transport takes a method and a body, and `Endpoint` has no other.
- **Test.** "decompresses no reply, and follows no redirect", in `ethereum/test/rpc.test.ts`.
- **Cost.** Replies are not compressed, and a URL that redirects must be replaced by its target.
