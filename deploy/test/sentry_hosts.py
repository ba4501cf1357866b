"""The hosts of scripts/check-sentries: network namespaces on one bridge, with four validators and their sentries."""

import ctypes
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from runbook import Procedure, run_shell

SETUP = Procedure("sentries.md", "Setup", 3)
BINARY = os.environ["PELAGIC_BINARY"]
CLIENT_PORT, CHAIN_PORT, METRICS_PORT = 7401, 7402, 7405
PUBLIC_PREFIX = "203.0.113."
TIMEOUT_SECONDS = 180
LIBC = ctypes.CDLL(None)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    """Polls `condition` until it is true. An `OSError`, such as a failed request, counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.02)
    raise TimeoutError(f"timeout while waiting until {description}")


class Host:
    """A network namespace with the public address `index`, a directory, and at most one service."""

    def __init__(self, index: int) -> None:
        self.name, self.public_ip = f"host-{index}", f"{PUBLIC_PREFIX}{index}"
        self.directory = Path(self.name).resolve()
        self.directory.mkdir()
        self.process: subprocess.Popen[bytes] | None = None
        run_shell(f"ip netns add {self.name}; ip -n {self.name} link set lo up")
        self.attach_bridge("public", "public", self.public_ip)

    def attach_bridge(self, interface: str, bridge: str, ip: str) -> None:
        run_shell(
            f"""
            ip link add {self.name}-{interface[:3]} up master {bridge} type veth peer name {interface} netns {self.name}
            ip -n {self.name} address add {ip}/24 dev {interface}
            ip -n {self.name} link set {interface} up
            """
        )

    @contextmanager
    def enter_namespace(self) -> Iterator[None]:
        with open("/proc/thread-self/ns/net") as previous, open(f"/run/netns/{self.name}") as namespace:
            assert LIBC.setns(namespace.fileno(), 0) == 0
            try:
                yield
            finally:
                assert LIBC.setns(previous.fileno(), 0) == 0

    def run_shell(self, script: str, **variables: object) -> str:
        with self.enter_namespace():
            return run_shell(script, **variables)

    def run_setup_block(self, index: int, **variables: object) -> None:
        """Runs a block of the manual on this host's directory. `start_process` replaces systemd, and root the service's user."""
        script = SETUP.get_block(index).replace("/etc/pelagic", ".").replace("/var/lib/pelagic", ".")
        self.run_shell(
            f"cd {self.directory}; systemctl() {{ :; }}; id() {{ echo 0; }}\n{script}", **variables
        )

    def start_process(self, script: str) -> "subprocess.Popen[bytes]":
        """Runs `script` in a mount namespace of its own. Its output goes to the host's log."""
        with self.enter_namespace(), (self.directory / "log").open("a") as log:
            command = ["unshare", "--mount", "bash", "-ec", script]
            return subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None
        self.process.send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            self.process.wait()

    def fetch_text(self, port: int, path: str) -> str:
        url = f"http://127.0.0.1:{port}{path}"
        with self.enter_namespace(), urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def fetch_metric(self, port: int, name: str) -> float:
        lines = self.fetch_text(port, "/metrics").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith((f"{name} ", f"{name}{{")))


class Sentry(Host):
    def start_service(self, options: str = "") -> None:
        self.process = self.start_process(f"set -af; source sentry.env; exec {BINARY} sentry {options}")

    def inject_fault(self, fault: str) -> Callable[[], object]:
        """Returns the function that ends `fault`."""
        if fault == "killed":
            self.send_signal(signal.SIGKILL)
            return self.start_service
        if fault == "paused":
            self.send_signal(signal.SIGSTOP)
            return lambda: self.send_signal(signal.SIGCONT)
        # The bridge then drops the packets, and neither side gets an error.
        port, bridge = {
            "cut off from the validator": (f"{self.name}-pri", self.find_private_bridge()),
            "cut off from the peers": (f"{self.name}-pub", "public"),
        }[fault]
        run_shell(f"ip link set {port} nomaster")
        return lambda: run_shell(f"ip link set {port} master {bridge}")

    def find_private_bridge(self) -> str:
        return str(json.loads(run_shell(f"ip --json link show {self.name}-pri"))[0]["master"])


FAULTS = ["killed", "paused", "cut off from the validator", "cut off from the peers"]


class Validator(Host):
    """If it `is_hidden`, it has two sentries on a private network. Its public interface only makes a leak possible."""

    def __init__(self, index: int, is_hidden: bool) -> None:
        super().__init__(index)
        self.sentries = [Sentry(10 * index + offset) for offset in (1, 2) if is_hidden]
        host_name = f"validator-{index}.example.org"
        listed_ips = [sentry.public_ip for sentry in self.sentries] or [self.public_ip]
        with open("hosts", "a") as hosts:
            hosts.writelines(f"{ip} {host_name}\n" for ip in listed_ips)
        identity = run_shell(
            f"{BINARY} keygen --directory {self.name} --address {host_name}:7400 2>/dev/null"
        )
        config = self.directory / "node.toml"
        config.write_text('operator_networks = ["127.0.0.1/32"]\n' + config.read_text())
        self._token = (self.directory / "chain-token").read_text().strip()
        if is_hidden:
            run_shell(f"ip link add private-{index} up type bridge")
            self.attach_bridge("private", f"private-{index}", "10.0.0.2")
            for sentry, ip in zip(self.sentries, ("10.0.0.11", "10.0.0.12"), strict=True):
                sentry.attach_bridge("private", f"private-{index}", ip)
                sentry.run_setup_block(
                    0, transport_key=json.loads(identity)["transport_key"], private_address=ip
                )
            self.run_setup_block(1)
            self.run_setup_block(2)
            self.run_shell(
                """
                nft 'add chain inet pelagic input { type filter hook input priority 0; policy drop; }'
                nft 'add rule inet pelagic input iif lo accept; add rule inet pelagic input ct state established accept'
                """
            )

    def start_node(self, config: str = "node.toml") -> "subprocess.Popen[bytes]":
        # A lookup of a hidden validator would be a query, which its firewall counts.
        hide_hosts = "mount --bind /dev/null /etc/hosts;" if self.sentries else ""
        return self.start_process(f"{hide_hosts} exec {BINARY} node --config {config}")

    def start_service(self) -> None:
        self.process = self.start_node()

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def fetch_status(self) -> Any:
        return json.loads(self.fetch_text(CLIENT_PORT, "/v1/status"))

    def wait_for_status(self, description: str, condition: Callable[[Any], object]) -> None:
        wait_until(f"{self.name} {description}", lambda: condition(self.fetch_status()))

    def wait_for_metric(self, name: str, expected: int) -> None:
        wait_until(
            f"{self.name} has {name} {expected}", lambda: self.fetch_metric(CLIENT_PORT, name) == expected
        )

    def encode_submission(self, height: int) -> tuple[bytes, dict[str, str]]:
        """Returns the body and the headers of the request that submits the block at `height`."""
        hashes = {"block_hash": f"{height:064x}", "parent_hash": f"{height - 1:064x}"}
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        return json.dumps({"height": height, "round": height, **hashes}).encode(), headers

    def submit_block(self, height: int) -> None:
        url = f"http://127.0.0.1:{CHAIN_PORT}/v1/blocks"
        with self.enter_namespace():
            request = urllib.request.Request(url, *self.encode_submission(height))
            urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS).close()

    def select_active_sentry(self) -> Sentry:
        """Returns the sentry that sends this validator's datagrams now."""
        name = 'pelagic_sentry_datagrams_total{direction="outbound"}'
        initial_counts = {sentry: sentry.fetch_metric(METRICS_PORT, name) for sentry in self.sentries}

        def list_active() -> list[Sentry]:
            return [
                sentry
                for sentry, count in initial_counts.items()
                if sentry.fetch_metric(METRICS_PORT, name) > count
            ]

        wait_until(f"{self.name} sends a datagram", list_active)
        return list_active()[0]


class Committee:
    """Four validators, of which the first `hidden_count` are hidden. Nothing runs yet."""

    def __init__(self, hidden_count: int, genesis_options: str) -> None:
        Path("hosts").write_text("127.0.0.1 localhost\n")
        Path("resolv.conf").write_text(f"nameserver {PUBLIC_PREFIX}53\n")
        run_shell(
            """
            ip link add public up type bridge
            mount -t tmpfs none /run/netns
            mount --bind hosts /etc/hosts
            mount --bind resolv.conf /etc/resolv.conf
            """
        )
        self.validators = [Validator(index, index <= hidden_count) for index in range(1, 5)]
        self.final_height = 0
        run_shell(
            f"{BINARY} genesis --chain-id test {genesis_options} --output genesis.json */public-identity.json"
        )
        for validator in self.validators:
            run_shell(f"cp genesis.json {validator.name}")

    def list_running(self) -> list[Validator]:
        return [validator for validator in self.validators if validator.is_running()]

    def start_services(self) -> None:
        for validator in self.validators:
            for sentry in validator.sentries:
                sentry.start_service()
            validator.start_service()

    def wait_for_shares(self) -> None:
        for validator in self.list_running():
            validator.wait_for_status(
                "is active", lambda status: status["state"] == "active" and status["has_share"]
            )

    def wait_for_datagram_paths(self) -> None:
        for validator in self.list_running():
            validator.wait_for_metric("pelagic_datagram_peers", len(self.list_running()) - 1)

    def finalize_heights(self, count: int) -> None:
        for height in range(self.final_height + 1, self.final_height + count + 1):
            for validator in self.list_running():
                validator.submit_block(height)
        self.final_height += count
        for validator in self.list_running():
            validator.wait_for_status(
                f"has height {self.final_height}", lambda status: status["final_height"] == self.final_height
            )


@contextmanager
def enter_workspace() -> Iterator[None]:
    """Changes to a temporary directory, and prints the end of each log after a failure."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chdir(directory)
        Path("/run/netns").mkdir(exist_ok=True)
        try:
            yield
        except Exception:
            print(run_shell("tail --lines 25 */log; true"))
            raise
