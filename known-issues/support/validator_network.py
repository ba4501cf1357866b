"""Runs unchanged `pelagic node` processes, and drives them through the chain API and the client API.

Environment: PELAGIC_BINARY, PELAGIC_BASE_PORT (three ports per validator), KEEP_DIRECTORY=1.
With `emulated_links=True`, each validator runs in its own network namespace behind a TUN device, and a forwarding
process delays or drops the IP packets between validators. That mode needs root and `ip`; the default uses loopback.
"""

import asyncio
import ctypes
import fcntl
import hashlib
import heapq
import json
import mmap
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.environ.get("PELAGIC_BINARY", str(Path("target/release/pelagic").resolve()))
BASE_PORT = int(os.environ.get("PELAGIC_BASE_PORT", "14000"))
IS_CONTROL = "--control" in sys.argv
NETWORK_ERRORS = (OSError, EOFError, asyncio.TimeoutError, ValueError, IndexError)
START_TIME = time.monotonic()
ZERO_HASH = "00" * 32
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI, PR_SET_PDEATHSIG = 0x40000000, 0x400454CA, 0x1001, 1
MAX_HOST_COUNT = 64
LIBC = ctypes.CDLL(None, use_errno=True)


class HarnessError(Exception):
    """A precondition of the test does not hold."""


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)
    return condition


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:7.2f}]", *values, flush=True)


def create_block(parent, label="", round_step=1):
    """Return a child of the block or certificate `parent`. `label` distinguishes siblings."""
    block_hash = hashlib.sha256(f"{parent['block_hash']}/{parent['height']}/{label}".encode()).hexdigest()
    return {
        "height": parent["height"] + 1,
        "round": parent["round"] + round_step,
        "block_hash": block_hash,
        "parent_hash": parent["block_hash"],
    }


def create_branch(parent, block_count, label="", round_step=1):
    blocks = []
    for _ in range(block_count):
        parent = create_block(parent, label, round_step)
        blocks.append(parent)
    return blocks


async def wait_until(predicate, timeout, interval=0.02):
    """Return the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        result = predicate()
        if result := (await result if asyncio.iscoroutine(result) else result):
            return result
        await asyncio.sleep(interval)
    return None


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}{arguments} failed")


class EmulatedLinks:
    """One network namespace per host, with a one-way delay and a loss probability per ordered pair of hosts."""

    def __init__(self, host_count):
        self.host_count = host_count
        self.parent_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.namespaces, devices = [], []
        self.table = memoryview(mmap.mmap(-1, 16 * MAX_HOST_COUNT**2)).cast("d")
        for index in range(host_count):
            call_libc("unshare", CLONE_NEWNET)
            try:
                self.namespaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
                devices.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
                fcntl.ioctl(devices[-1], TUNSETIFF, struct.pack("16sH", b"peer", IFF_TUN_NO_PI))
                subprocess.run(
                    ["ip", "-batch", "-"],
                    check=True,
                    text=True,
                    input=f"link set lo up\naddress add {self.get_address(index)}/24 dev peer\nlink set peer txqueuelen 5000 up\n",
                )
            finally:
                call_libc("setns", self.parent_namespace, CLONE_NEWNET)
        self.process_id = os.fork()
        if self.process_id == 0:
            try:
                LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
                self.forward_packets(devices)
            finally:
                os._exit(2)

    @staticmethod
    def get_address(index):
        return f"10.77.0.{index + 1}"

    def forward_packets(self, devices):
        queue, sequence = [], 0
        while True:
            timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
            for device in select.select(devices, [], [], timeout)[0]:
                source = devices.index(device)
                try:
                    while packet := os.read(device, 65536):
                        destination = packet[19] - 1
                        if packet[0] >> 4 != 4 or not 0 <= destination < len(devices):
                            continue
                        offset = 2 * (source * MAX_HOST_COUNT + destination)
                        if random.random() >= self.table[offset + 1]:
                            sequence += 1
                            heapq.heappush(
                                queue, (time.monotonic() + self.table[offset], sequence, destination, packet)
                            )
                except BlockingIOError:
                    pass
            while queue and queue[0][0] <= time.monotonic():
                _, _, destination, packet = heapq.heappop(queue)
                os.write(devices[destination], packet)

    def create_socket(self, index):
        call_libc("setns", self.namespaces[index], CLONE_NEWNET)
        try:
            return socket.socket()
        finally:
            call_libc("setns", self.parent_namespace, CLONE_NEWNET)

    def stop_forwarding(self):
        os.kill(self.process_id, signal.SIGKILL)
        os.waitpid(self.process_id, 0)


class Validator:
    def __init__(self, network, index):
        self.network, self.index, self.links = network, index, network.links
        self.directory = network.directory / f"v{index}"
        self.host = self.links.get_address(index) if self.links else "127.0.0.1"
        self.peer_port = network.base_port + 3 * index
        self.client_port, self.chain_port = self.peer_port + 1, self.peer_port + 2
        self.address = f"{self.host}:{self.peer_port}"
        subprocess.run(
            [BINARY, "keygen", "--directory", self.directory, "--address", self.address],
            check=True,
            capture_output=True,
        )
        self.token = (self.directory / "chain-token").read_text().strip()
        self.identity = json.loads((self.directory / "public-identity.json").read_text())
        self.process, self.idle_connections, self.extra_settings, self.command = (
            None,
            {},
            "",
            [BINARY, "node"],
        )

    def start_process(self):
        (self.directory / "node.toml").write_text(
            f'peer_listen="{self.address}"\nclient_listen="127.0.0.1:{self.client_port}"\n'
            f'chain_listen="127.0.0.1:{self.chain_port}"\nallow_volatile_storage=true\n{self.extra_settings}'
        )

        def prepare_process():
            LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            if self.links:
                call_libc("setns", self.links.namespaces[self.index], CLONE_NEWNET)

        with open(self.directory / "node.log", "a") as log_file:
            self.process = subprocess.Popen(
                [*self.command, "--config", self.directory / "node.toml"],
                stdout=log_file,
                stderr=log_file,
                preexec_fn=prepare_process,  # noqa: PLW1509
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait()
        self.process = None
        for connections in self.idle_connections.values():
            while connections:
                connections.pop()[1].close()

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    async def open_connection(self, port):
        client_socket = self.links.create_socket(self.index) if self.links else socket.socket()
        try:
            client_socket.setblocking(False)
            await asyncio.get_running_loop().sock_connect(client_socket, ("127.0.0.1", port))
            return await asyncio.open_connection(sock=client_socket)
        except BaseException:
            client_socket.close()
            raise

    async def send_request(self, port, method, path, body=None, timeout=5):
        """Return (status, decoded body), or (0, {}) after a connection error or `timeout` seconds."""
        connection, idle_connections = None, self.idle_connections.setdefault(port, [])
        payload = b"" if body is None else json.dumps(body).encode()
        authorization = f"Authorization: Bearer {self.token}\r\n" if port == self.chain_port else ""
        try:
            async with asyncio.timeout(timeout):
                while idle_connections and idle_connections[-1][0].at_eof():
                    idle_connections.pop()[1].close()
                reader, writer = connection = (
                    idle_connections.pop() if idle_connections else await self.open_connection(port)
                )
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
            idle_connections.append(connection)
            connection = None
            return int(head.split()[1]), json.loads(
                content
            ) if "application/json" in head else content.decode()
        except NETWORK_ERRORS:
            return 0, {}
        finally:
            if connection:
                connection[1].close()

    async def submit_block(self, block):
        return await self.send_request(self.chain_port, "POST", "/v1/blocks", block)

    async def submit_roster(self, epoch, members):
        return await self.send_request(
            self.chain_port,
            "PUT",
            f"/v1/rosters/{epoch}",
            {"members": [member.identity for member in members]},
        )

    async def list_blocks(self):
        status, body = await self.send_request(self.chain_port, "GET", "/v1/blocks")
        return body if status == 200 else {}

    async def get_document(self, path):
        status, body = await self.send_request(self.client_port, "GET", path)
        return body if status == 200 else {}

    async def get_status(self):
        return await self.get_document("/v1/status")

    async def get_certificate(self, height):
        return await self.get_document(f"/v1/certificates/{height}")

    async def is_active(self):
        status = await self.get_status()
        return status.get("state") == "active" and status["has_share"]


class Network:
    def __init__(
        self,
        member_count,
        first_height=1,
        epoch_length=43200,
        round_interval_ms=500,
        phase_window_ms=None,
        joiner_count=0,
        emulated_links=False,
        base_port=BASE_PORT,
    ):
        self.base_port, self.first_height, self.epoch_length = base_port, first_height, epoch_length
        self.fault_count = (member_count - 1) // 3
        self.quorum = member_count - self.fault_count
        self.links = EmulatedLinks(member_count + joiner_count) if emulated_links else None
        self.directory = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-"))
        self.validators = [Validator(self, index) for index in range(member_count + joiner_count)]
        self.members, self.joiners = self.validators[:member_count], self.validators[member_count:]
        self.root_block = {"height": first_height - 1, "round": 0, "block_hash": ZERO_HASH}
        options = [
            "--first-height",
            first_height,
            "--epoch-length",
            epoch_length,
            "--round-interval-ms",
            round_interval_ms,
        ]
        options += ["--phase-window-ms", phase_window_ms] if phase_window_ms else []
        result = subprocess.run(  # noqa: PLW1510
            [
                BINARY,
                "genesis",
                "--chain-id",
                "agreement",
                *map(str, options),
                "--output",
                self.directory / "genesis.json",
                *(member.directory / "public-identity.json" for member in self.members),
            ],
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            self.__exit__()
            raise HarnessError(f"pelagic genesis failed: {result.stderr.strip()}")
        for validator in self.validators:
            shutil.copy(self.directory / "genesis.json", validator.directory)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for validator in self.validators:
            validator.stop_process()
        if self.links:
            self.links.stop_forwarding()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)

    async def run_genesis(self, timeout=90):
        for member in self.members:
            member.start_process()
        await self.wait_until_active(self.members, timeout)

    async def wait_until_active(self, validators, timeout=30):
        for validator in validators:
            require_condition(
                await wait_until(validator.is_active, timeout),
                f"validator {validator.index} is not active after {timeout} s",
            )

    def prepare_joiner(self, joiner):
        shutil.copy(self.members[0].directory / "anchor.json", joiner.directory)
        joiner.extra_settings = (
            f"seeds={json.dumps([other.address for other in self.validators if other is not joiner])}\n"
        )

    async def submit_blocks(self, validators, blocks):
        """Submit `blocks` in order to each of `validators`, and require status 200."""

        async def submit_to_validator(validator):
            for block in blocks:
                status, body = await validator.submit_block(block)
                require_condition(
                    status == 200,
                    f"validator {validator.index} answered {status} {body} at height {block['height']}",
                )

        await asyncio.gather(*map(submit_to_validator, validators))

    async def finalize_blocks(self, validators, blocks, timeout=30):
        await self.submit_blocks(validators, blocks)
        for validator in validators:
            require_condition(
                await wait_until(lambda: validator.get_certificate(blocks[-1]["height"]), timeout),  # noqa: B023
                f"height {blocks[-1]['height']} is not final on validator {validator.index} after {timeout} s",
            )
        return blocks[-1]


def run_test(main):
    """Run `main`, which returns (holds, expected, actual). Exit 0 if the promise holds, 1 if not, 2 on a harness error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, expected, actual = asyncio.run(main())
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(f"{'PASS' if holds else 'FAIL'}: expected {expected}; actual {actual}")
    sys.exit(0 if holds else 1)
