/** Terminates TLS with real nginx and the shipped `deploy/nginx/pelagic.conf`. */
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { dirname, join } from "node:path";
import { createTemporaryDirectory, type Scope, waitUntil } from "./helpers.ts";

const SITE_FILE = new URL("../../deploy/nginx/pelagic.conf", import.meta.url);
const OPENSSL_ARGUMENTS =
  "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost " +
  "-addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem";

export interface HttpsProxies {
  /** The `https` URL of each upstream, in order. */
  readonly urls: string[];
  /** The self-signed certificate. Pass it to a Node.js process as `NODE_EXTRA_CA_CERTS`. */
  readonly certificateFile: string;
}

export interface TlsFiles {
  readonly certificateFile: string;
  readonly keyFile: string;
}

/** Creates a self-signed certificate for 127.0.0.1, which lasts until `scope` ends. */
export function createTlsFiles(scope: Scope): TlsFiles {
  const directory = createTemporaryDirectory(scope);
  execFileSync("openssl", OPENSSL_ARGUMENTS.split(" "), { cwd: directory, stdio: "pipe" });
  return {
    certificateFile: join(directory, "certificate.pem"),
    keyFile: join(directory, "key.pem"),
  };
}

/** Runs one nginx per loopback URL in `upstreamUrls`, until `scope` ends. */
export async function startHttpsProxies(
  scope: Scope,
  upstreamUrls: readonly string[],
): Promise<HttpsProxies> {
  const { certificateFile } = createTlsFiles(scope);
  const urls: string[] = [];
  for (const upstreamUrl of upstreamUrls)
    urls.push(await startNginx(scope, dirname(certificateFile), upstreamUrl));
  return { urls, certificateFile };
}

async function startNginx(
  scope: Scope,
  keyDirectory: string,
  upstreamUrl: string,
): Promise<string> {
  const port = await findFreePort();
  const directory = join(keyDirectory, String(port));
  mkdirSync(directory);
  const site = readFileSync(SITE_FILE, "utf8")
    .replace("127.0.0.1:8080", new URL(upstreamUrl).host)
    .replace("listen 443", `listen 127.0.0.1:${port}`)
    .replace("listen [::]:443", `listen unix:${directory}/socket`)
    .replaceAll("/var/lib/nginx", directory)
    .replaceAll("/etc/ssl/pelagic", keyDirectory);
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  writeFileSync(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {}
    http { access_log off; ${temporaryPaths.join(" ")} ${site} }`,
  );
  const nginx = spawn("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "error.log"], {
    stdio: "ignore",
  });
  scope.after(() => nginx.kill("SIGKILL"));
  await waitUntil("nginx.pid", () => {
    if (nginx.exitCode !== null)
      throw new Error(readFileSync(join(directory, "error.log"), "utf8"));
    // nginx writes this file after it binds its port.
    return existsSync(join(directory, "nginx.pid"));
  });
  return `https://127.0.0.1:${port}`;
}

async function findFreePort(): Promise<number> {
  const server = createServer();
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}
