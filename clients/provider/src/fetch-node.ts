/** The default of `rpcFetch` in Node.js, whose global `fetch` decompresses without a limit. */
export { fetchResponse } from "pelagic-client/node";
