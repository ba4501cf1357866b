"""What surrounds the operator under test: a chain, and the validators of other operators."""

import json
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

# The processor is emulated.
TIMEOUT_SECONDS = 600
# The adapter's --confirmations in docs/deployment.md.
CONFIRMATION_COUNT = 2
# The key of one of anvil's published development accounts.
FUNDED_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"


def request_json(
    port: int, path: str, body: object = None, token: str = "", method: str | None = None
) -> Any:
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", data, headers, method=method)
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return json.load(response)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    """Polls `condition` until it is true. An `OSError`, such as a failed request, counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    last_error = None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError as error:
            last_error = error
        time.sleep(0.3)
    raise TimeoutError(f"timeout while waiting until {description}") from last_error


def wait_for_response(
    port: int, path: str, body: object = None, token: str = "", method: str | None = None
) -> None:
    wait_until(
        f"port {port} accepts {path}", lambda: request_json(port, path, body, token, method) is not None
    )


def wait_for_minimum(client_port: int, field: str, minimum: int) -> None:
    wait_until(
        f"port {client_port} has {field} {minimum}",
        lambda: (request_json(client_port, "/v1/status")[field] or 0) >= minimum,
    )


class Chain:
    """An anvil process, which mines on request and for each transaction."""

    def __init__(self) -> None:
        subprocess.Popen(["anvil", "--hardfork", "prague", "--accounts", "1", "--silent"])
        wait_until("anvil answers", lambda: self.call_method("eth_chainId"))

    def call_method(self, method: str, *parameters: object) -> Any:
        return request_json(8545, "/", {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})[
            "result"
        ]

    def confirm_height(self, height: int) -> None:
        block_count = height + CONFIRMATION_COUNT - int(self.call_method("eth_blockNumber"), 16)
        self.call_method("anvil_mine", hex(max(block_count, 0)))

    def fetch_block(self, height: int) -> dict[str, object]:
        block = self.call_method("eth_getBlockByNumber", hex(height), False)
        return {
            "height": height,
            "round": height,
            "block_hash": block["hash"],
            "parent_hash": block["parentHash"],
        }


class Peer:
    """Another operator's validator, which runs without systemd on `peer_port` and the next two ports."""

    def __init__(self, peer_port: int, *keygen_options: str) -> None:
        self.client_port = peer_port + 1
        self._directory = Path(f"peer-{peer_port}")
        self._process: subprocess.Popen[bytes] | None = None
        command = [
            "pelagic",
            "keygen",
            "--directory",
            str(self._directory),
            "--address",
            f"127.0.0.1:{peer_port}",
            *keygen_options,
        ]
        self.identity = subprocess.check_output(command, stderr=subprocess.DEVNULL, text=True)

    def start_node(self, *public_files: str) -> None:
        subprocess.check_call(["cp", *public_files, self._directory])
        with (self._directory / "node.log").open("w") as log:
            self._process = subprocess.Popen(
                ["pelagic", "node", "--config", self._directory / "node.toml"], stderr=log
            )

    def stop_node(self) -> None:
        assert self._process is not None
        self._process.terminate()
        self._process.wait()

    def call_chain_api(self, method: str, path: str, body: object) -> None:
        token = (self._directory / "chain-token").read_text().strip()
        wait_for_response(self.client_port + 1, path, body, token, method)
