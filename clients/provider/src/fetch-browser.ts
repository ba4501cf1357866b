/** The default of `rpcFetch` outside Node.js. The `imports` of package.json select it. */
export const fetchResponse: typeof fetch = (url, options) => fetch(url, options);
