"""Runs `pelagic node` processes on loopback, with a TCP proxy for each ordered pair and a chain that submits blocks and rosters.

The proxies are configured through `peer_addresses` and `seeds`. They forward no UDP, so the validators use TCP.
Environment: PELAGIC_BINARY, PELAGIC_BASE_PORT (up to 80 ports), KEEP_DIRECTORY=1, STALL_TIMEOUT (seconds).
"""

import asyncio
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("PELAGIC_BINARY", "target/release/pelagic"))
BASE_PORT = int(os.environ.get("PELAGIC_BASE_PORT", "20000"))
STALL_TIMEOUT = int(os.environ.get("STALL_TIMEOUT", "45"))
IS_CONTROL = "--control" in sys.argv
NETWORK_ERRORS = (OSError, EOFError, asyncio.TimeoutError, ValueError, IndexError)
RETRYABLE_STATUSES = (0, 408, 429, 503)
CERTIFICATION_LANE, BACKGROUND_LANE = 0, 1
START_TIME = time.monotonic()


class HarnessError(Exception):
    """A precondition of the scenario does not hold."""


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)
    return condition


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:7.2f}]", *values, flush=True)


def compute_hash(height, branch=""):
    return hashlib.sha256(f"{branch}{height}".encode()).hexdigest() if height else "00" * 32


def create_block(height, branch="", **fields):
    """Return the main chain's block of `height`, or with `branch` a sibling of it."""
    return {
        "height": height,
        "round": height,
        "block_hash": compute_hash(height, branch),
        "parent_hash": compute_hash(height - 1),
    } | fields


async def send_request(connection, method, path, body=None, token=None):
    """Return the status and the decoded JSON body, or the text if the body is not JSON."""
    reader, writer = connection
    payload = b"" if body is None else json.dumps(body).encode()
    authorization = f"Authorization: Bearer {token}\r\n" if token else ""
    writer.write(
        f"{method} {path} HTTP/1.1\r\nHost: localhost\r\n{authorization}Content-Length: {len(payload)}\r\n\r\n".encode()
        + payload
    )
    head, content = (await reader.readuntil(b"\r\n\r\n")).decode().lower(), b""
    if "content-length:" in head:
        content = await reader.readexactly(int(head.split("content-length:")[1].split("\r")[0]))
    elif "chunked" in head:
        while size := int(await reader.readline(), 16):
            content += (await reader.readexactly(size + 2))[:-2]
        await reader.readline()
    return int(head.split()[1]), json.loads(content) if content.startswith(b"{") else content.decode()


async def request_once(port, method, path, body=None, token=None, timeout=5):
    """Like `send_request` on a new connection. Return (0, None) after a connection error or `timeout` seconds."""
    connection = None
    try:
        async with asyncio.timeout(timeout):
            connection = await asyncio.open_connection("127.0.0.1", port)
            return await send_request(connection, method, path, body, token)
    except NETWORK_ERRORS:
        return 0, None
    finally:
        if connection:
            connection[1].close()


async def wait_until(predicate, timeout, interval=0.05):
    """Return the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        result = predicate()
        if result := (await result if asyncio.iscoroutine(result) else result):
            return result
        if time.monotonic() > deadline:
            return None
        await asyncio.sleep(interval)


async def wait_for_status(nodes, predicate, timeout):
    """Like `wait_until`, for a `predicate` on the `/v1/status` of each of `nodes`."""

    async def check_nodes():
        statuses = await asyncio.gather(*(node.get_status() for node in nodes))
        return all("epoch" in status and predicate(status) for status in statuses)

    return await wait_until(check_nodes, timeout, 0.1)


async def require_status(nodes, predicate, timeout, description):
    if not await wait_for_status(nodes, predicate, timeout):
        await nodes[0].network.log_statuses()
        raise HarnessError(f"timeout of {timeout} s: {description}")


class Node:
    def __init__(self, network, name):
        self.network, self.name, self.binary = network, name, network.binary
        self.directory = network.directory / name
        self.data_directory = self.directory / "data"
        self.peer_port, self.client_port, self.chain_port = (network.allocate_port() for _ in range(3))
        subprocess.run(
            [
                self.binary,
                "keygen",
                "--directory",
                self.directory,
                "--address",
                f"127.0.0.1:{self.peer_port}",
            ],
            check=True,
            capture_output=True,
        )
        self.token = (self.directory / "chain-token").read_text().strip()
        self.identity = json.loads((self.directory / "public-identity.json").read_text())
        self.process, self.tasks, self.seeds, self.settings, self.environment = None, [], [], "", {}
        self.has_chain_node, self.accepted_roster, self.resubmits_roster = True, None, True

    def __repr__(self):
        return self.name

    def start_process(self):
        addresses = self.network.proxy_addresses[self]
        (self.directory / "node.toml").write_text(
            f'peer_listen="127.0.0.1:{self.peer_port}"\nclient_listen="127.0.0.1:{self.client_port}"\nchain_listen="127.0.0.1:{self.chain_port}"\n'
            f"seeds={json.dumps([addresses[seed] for seed in self.seeds])}\n{self.network.settings}{self.settings}"
            + "".join(
                f'peer_addresses."{peer.identity["transport_key"]}"="{address}"\n'
                for peer, address in addresses.items()
            )
        )
        with open(self.directory / "node.log", "ab") as log_file:
            self.process = subprocess.Popen(
                [self.binary, "node", "--config", self.directory / "node.toml"],
                stdout=log_file,
                stderr=log_file,
                env=os.environ | self.environment,
            )
        if self.resubmits_roster:
            self.accepted_roster = None
        if self.has_chain_node:
            self.tasks = [asyncio.create_task(task) for task in (self.submit_blocks(), self.submit_rosters())]

    def stop_process(self, signal_number=signal.SIGKILL):
        for task in self.tasks:
            task.cancel()
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait()
        self.process = None

    def restart_process(self):
        self.stop_process(signal.SIGTERM)
        self.start_process()

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def create_snapshot(self):
        """Copy `data/` while the process is suspended, like a volume snapshot."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)
        shutil.copytree(self.data_directory, self.directory / "snapshot")
        self.process.send_signal(signal.SIGCONT)

    def restore_snapshot(self):
        self.stop_process()
        shutil.rmtree(self.data_directory)
        shutil.copytree(self.directory / "snapshot", self.data_directory)

    def delete_data(self):
        self.stop_process()
        shutil.rmtree(self.data_directory)

    def list_files(self, pattern):
        return sorted(path for path in self.data_directory.glob(pattern) if path.suffix != ".tmp")

    def list_secrets(self):
        return [path.name[:24] for path in self.list_files("secrets/*")]

    def read_log(self):
        return (self.directory / "node.log").read_text()

    async def request_client(self, path):
        return await request_once(self.client_port, "GET", path)

    async def request_chain(self, method, path, body=None):
        return await request_once(self.chain_port, method, path, body, self.token, 15)

    async def submit_block(self, block):
        status, body = await self.request_chain("POST", "/v1/blocks", block)
        require_condition(
            status == 200, f"{self} answered {status} {body} to the block of height {block['height']}"
        )

    async def get_document(self, path):
        status, body = await self.request_client(path)
        return body if status == 200 else {}

    async def get_status(self):
        return await self.get_document("/v1/status")

    async def get_certificate(self, height):
        return await self.get_document(f"/v1/certificates/{height}")

    async def describe_status(self):
        status = await self.get_status()
        names = (
            "state",
            "final_height",
            "epoch",
            "sealed_epoch",
            "has_share",
            "share_holder_margin",
            "missing_height_count",
        )
        return (
            " ".join(f"{name}={status.get(name)}" for name in names)
            + f" problems={[problem['code'] for problem in status.get('problems', [])]}"
        )

    async def submit_blocks(self):
        network = self.network
        while True:
            connection = None
            try:
                connection = await asyncio.open_connection("127.0.0.1", self.chain_port)
                height = 1
                while True:
                    height = max(height, network.final_height - 32)
                    while height > network.chain_height:
                        await network.block_event.wait()
                    status, _ = await send_request(
                        connection, "POST", "/v1/blocks", create_block(height), self.token
                    )
                    if status in RETRYABLE_STATUSES:
                        await asyncio.sleep(0.1)
                    else:
                        height += 1
            except NETWORK_ERRORS:
                await asyncio.sleep(0.1)
            finally:
                if connection:
                    connection[1].close()

    async def submit_rosters(self):
        while True:
            if (roster := self.network.roster) and roster != self.accepted_roster:
                status, _ = await self.request_chain(
                    "PUT", f"/v1/rosters/{roster[0]}", {"members": roster[1]}
                )
                if status not in RETRYABLE_STATUSES:
                    self.accepted_roster = roster
            await asyncio.sleep(0.1)


class Network:
    """`members` are the genesis members A, B, C, D, and `joiners` are J1, J2, ..."""

    def __init__(
        self,
        epoch_length=43200,
        round_interval_ms=100,
        phase_window_ms=500,
        joiner_count=0,
        member_count=4,
        binary=BINARY,
    ):
        self.directory = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-")).resolve()
        self.next_port, self.settings, self.binary, self.round_interval = (
            BASE_PORT,
            "",
            binary,
            round_interval_ms / 1000,
        )
        self.members = [Node(self, chr(ord("A") + index)) for index in range(member_count)]
        self.joiners = [Node(self, f"J{index + 1}") for index in range(joiner_count)]
        self.nodes, self.epoch_length = self.members + self.joiners, epoch_length
        subprocess.run(
            [
                binary,
                "genesis",
                "--chain-id",
                "test",
                "--epoch-length",
                str(epoch_length),
                "--round-interval-ms",
                str(round_interval_ms),
                "--phase-window-ms",
                str(phase_window_ms),
                "--output",
                self.directory / "genesis.json",
                *(node.directory / "public-identity.json" for node in self.members),
            ],
            check=True,
            capture_output=True,
        )
        for node in self.nodes:
            shutil.copy(self.directory / "genesis.json", node.directory)
        self.chain_height = self.final_height = self.height_limit = 0
        self.block_event, self.roster, self.tasks = asyncio.Event(), None, []
        self.proxy_addresses, self.connections, self.servers = {node: {} for node in self.nodes}, {}, []
        self.is_blocked = lambda source, destination, lane: False
        # While this returns True, the bytes from `source` to `destination` wait in the proxy.
        self.is_delayed = lambda source, destination, lane: False

    async def __aenter__(self):
        for source in self.nodes:
            for destination in self.nodes:
                if source is not destination:
                    await self.open_proxy(source, destination)
        self.tasks = [asyncio.create_task(task) for task in (self.produce_blocks(), self.poll_final_height())]
        return self

    async def __aexit__(self, *_):
        for task in self.tasks:
            task.cancel()
        for node in self.nodes:
            node.stop_process()
        for server in self.servers:
            server.close()
        # Lets the handlers of accepted connections start before the event loop cancels them.
        await asyncio.sleep(0.1)
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def allocate_port(self):
        self.next_port += 1
        return self.next_port - 1

    async def open_proxy(self, source, destination):
        async def handle_connection(reader, writer):
            try:
                preamble = await reader.readexactly(6)
                lane = preamble[5]
                if not self.is_blocked(source, destination, lane):
                    self.connections[writer] = (source, destination, lane)
                    destination_reader, destination_writer = await asyncio.open_connection(
                        "127.0.0.1", destination.peer_port
                    )
                    destination_writer.write(preamble)
                    await asyncio.gather(
                        self.copy_stream(reader, destination_writer, source, destination, lane),
                        self.copy_stream(destination_reader, writer, destination, source, lane),
                    )
            except (OSError, EOFError, asyncio.CancelledError):
                pass
            self.connections.pop(writer, None)
            writer.close()

        port = self.allocate_port()
        self.servers.append(await asyncio.start_server(handle_connection, "127.0.0.1", port))
        self.proxy_addresses[source][destination] = f"127.0.0.1:{port}"

    async def copy_stream(self, reader, writer, *link):
        try:
            while chunk := await reader.read(1 << 16):
                while self.is_delayed(*link) and not self.is_blocked(*link):
                    await asyncio.sleep(0.02)
                if self.is_blocked(*link) or writer.is_closing():
                    break
                writer.write(chunk)
        finally:
            writer.close()

    def block_links(self, is_blocked):
        """Close and refuse each connection for which `is_blocked(source, destination, lane)` returns True."""
        self.is_blocked = is_blocked
        for writer, link in list(self.connections.items()):
            if is_blocked(*link):
                writer.close()

    async def run_genesis(self, nodes=None):
        nodes = nodes or self.members
        for node in nodes:
            node.start_process()
        await require_status(
            nodes, lambda status: status["state"] == "active" and status["has_share"], 90, "genesis ceremony"
        )
        for directory in (self.directory, *(joiner.directory for joiner in self.joiners)):
            shutil.copy(nodes[0].directory / "anchor.json", directory)

    async def produce_blocks(self):
        while True:
            await asyncio.sleep(self.round_interval)
            if self.chain_height < self.height_limit:
                self.chain_height += 1
                event, self.block_event = self.block_event, asyncio.Event()
                event.set()

    async def poll_final_height(self):
        while True:
            responses = await asyncio.gather(
                *(
                    request_once(node.client_port, "GET", "/v1/status", timeout=1)
                    for node in self.nodes
                    if node.is_running()
                )
            )
            self.final_height = max(
                [
                    self.final_height,
                    *(body.get("final_height") or 0 for status, body in responses if status == 200),
                ]
            )
            await asyncio.sleep(0.25)

    def submit_roster(self, epoch, members):
        self.roster = (epoch, [member.identity for member in members])

    async def advance_chain(self, height, timeout):
        """Produce the blocks up to `height`. Return whether that height is final on some node within `timeout` seconds."""
        self.height_limit = max(self.height_limit, height)
        return bool(await wait_until(lambda: self.final_height >= height, timeout))

    async def require_height(self, height, nodes=(), timeout=120):
        if not await self.advance_chain(height, timeout):
            await self.log_statuses()
            raise HarnessError(
                f"timeout of {timeout} s: final_height is {self.final_height}, expected {height}"
            )
        await require_status(
            nodes,
            lambda status: (status["final_height"] or 0) >= height,
            30,
            f"final_height {height} on {nodes}",
        )

    async def advance_with_restart(self, height):
        """Like `advance_chain`. After STALL_TIMEOUT, restart every running node and wait as long again."""
        if not await self.advance_chain(height, STALL_TIMEOUT):
            await self.log_statuses()
            log_message(
                f"height {height} is not final after {STALL_TIMEOUT} s; restarting every running node"
            )
            for node in self.nodes:
                if node.is_running():
                    node.restart_process()
        is_final = await self.advance_chain(height, STALL_TIMEOUT)
        await self.log_statuses()
        return is_final

    async def seal_epoch(self, epoch, members, observers):
        """Submit the roster of `epoch`, and pause the chain in the handoff lead until `observers` have applied the seal."""
        self.submit_roster(epoch, members)
        await self.require_height(epoch * self.epoch_length - self.epoch_length // 2 + 1)
        await require_status(
            observers,
            lambda status: status["sealed_epoch"] == epoch and not status["carried_over"],
            60,
            f"seal of epoch {epoch}",
        )

    async def replace_member(self, epoch, committee, leaver, joiner):
        """Replace `leaver` by `joiner` in the list `committee`, and retire `leaver` as docs/membership.md describes."""
        if not joiner.is_running():
            joiner.seeds = [member for member in committee if member.is_running()]
            joiner.start_process()
        committee[committee.index(leaver)] = joiner
        await self.seal_epoch(epoch, committee, [leaver, joiner])
        await self.require_height(epoch * self.epoch_length + 5)
        await require_status(
            [leaver], lambda status: status["state"] == "retired", 90, f"retirement of {leaver}"
        )
        leaver.delete_data()
        log_message(f"{leaver} has retired; the committee of epoch {epoch} is {committee}")

    async def log_statuses(self):
        for node in self.nodes:
            if node.is_running():
                log_message(node, await node.describe_status(), node.list_secrets())
            elif node.process:
                log_message(
                    node, f"exit status {node.process.returncode}:", node.read_log().splitlines()[-1][-400:]
                )


def run_scenario(scenario):
    """Run the coroutine function `scenario`, which returns (is_promise_kept, expected, actual), and exit."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_promise_kept, expected, actual = asyncio.run(scenario())
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(f"{'PASS' if is_promise_kept else 'FAIL'}: expected {expected}; actual {actual}")
    sys.exit(0 if is_promise_kept else 1)
