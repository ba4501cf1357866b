// The peer of `pelagic-bench fanout`: Bun's server, which is uWebSockets, publishes each certificate of the source.
const [port, sourceUrl, certificatePath, keyPath] = process.argv.slice(2);
const server = Bun.serve({
  hostname: "127.0.0.1",
  port: Number(port),
  tls: { cert: Bun.file(certificatePath), key: Bun.file(keyPath) },
  fetch(request, server) {
    server.upgrade(request, { data: request.url.includes("standby") ? "standby" : "certificates" });
  },
  websocket: {
    open: (socket) => socket.subscribe(socket.data),
    message() {},
    idleTimeout: 0,
    sendPings: false,
  },
});
new WebSocket(sourceUrl).onmessage = ({ data }) => data[0] < 128 && server.publish("certificates", data);
