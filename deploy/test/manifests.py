"""Certifies heights with the pods of deploy/kubernetes. scripts/check-kubernetes runs it in private namespaces."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from pod import Pod, load_manifest, run_command

BINARY = os.environ["PELAGIC_BINARY"]
TIMEOUT_SECONDS = 120
# Validator 0 is the pod. Validator 3 never starts, so every quorum needs the pod.
PEER_PORTS = [7400, 7410, 7420, 7430]
RUNNING_COUNT = 3


def send_request(url: str, token: str = "", body: object = None) -> bool:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"})
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).close()
    except OSError:
        return False
    return True


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, (
            f"timeout of {TIMEOUT_SECONDS} s while waiting until {description}"
        )
        time.sleep(0.1)


def submit_block(height: int) -> bool:
    block_hash, parent_hash = f"{height:064x}", f"{height - 1:064x}"
    block = {"height": height, "round": height, "block_hash": block_hash, "parent_hash": parent_hash}
    tokens = [Path(f"v{index}/chain-token").read_text().strip() for index in range(RUNNING_COUNT)]
    urls = [f"http://127.0.0.1:{port + 2}/v1/blocks" for port in PEER_PORTS]
    return all(send_request(url, token, block) for url, token in zip(urls, tokens))


def finalize_height(height: int) -> None:
    url = f"http://127.0.0.1:7401/v1/certificates/{height}"
    wait_until(f"height {height} is final", lambda: submit_block(height) and send_request(url))


def wait_for_probes(pod: Pod) -> None:
    urls = pod.list_probe_urls()
    wait_until(f"{urls} succeed", lambda: all(map(send_request, urls)))


def stop_container(launcher: subprocess.Popen[bytes]) -> None:
    os.kill(int(subprocess.check_output(["pgrep", "--parent", str(launcher.pid)])), signal.SIGTERM)
    assert launcher.wait(TIMEOUT_SECONDS) == 0


def main() -> None:
    run_command("ip", "link", "set", "lo", "up")
    run_command("mount", "--types=tmpfs", "workspace", "/mnt")
    os.chdir("/mnt")
    os.environ["PELAGIC_ALLOW_VOLATILE_STORAGE"] = "1"
    for index, port in enumerate(PEER_PORTS):
        run_command(BINARY, "keygen", f"--directory=v{index}", f"--address=127.0.0.1:{port}")
    identities = sorted(Path().glob("v*/public-identity.json"))
    run_command(
        BINARY, "genesis", "--chain-id=test", "--phase-window-ms=500", "--output=genesis.json", *identities
    )
    for index in range(1, RUNNING_COUNT):
        shutil.copy("genesis.json", f"v{index}")
        subprocess.Popen([BINARY, "node", f"--config=v{index}/node.toml", "--log-level=error"])

    manifest = load_manifest("validator.yaml")
    sources = {
        "pelagic-keys": {path.name: path.read_bytes() for path in Path("v0").iterdir()},
        "pelagic-network": {"genesis.json": Path("genesis.json").read_bytes()},
        "pelagic-validator": {name: text.encode() for name, text in manifest["ConfigMap"]["data"].items()},
    }
    validator = Pod(manifest["StatefulSet"], sources)
    container = validator.start_container()
    wait_for_probes(validator)
    finalize_height(1)
    stop_container(container)
    assert (validator.directory / "state/data.erased-v1.bin").read_bytes()

    validator.start_container()
    finalize_height(2)
    share_modes = {path.stat().st_mode & 0o777 for path in validator.directory.glob("data/secrets/share-*")}
    assert share_modes == {0o600}, share_modes

    sources["pelagic-network"]["anchor.json"] = (validator.directory / "state/anchor.json").read_bytes()
    relay = Pod(load_manifest("relay.yaml")["StatefulSet"], sources)
    container = relay.start_container()
    wait_for_probes(relay)
    wait_until("the relay serves height 2", lambda: send_request("http://127.0.0.1:8080/v1/certificates/2"))
    stop_container(container)
    print("the manifests certify and serve heights")


main()
