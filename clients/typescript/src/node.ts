/** The part of the client that requires Node.js. */
export { DirectoryStore } from "./directory-store.ts";
export { fetchResponse } from "./fetch-node.ts";
