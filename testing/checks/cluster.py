"""The `pelagic node` and `pelagic relay` processes, and faults of their processes and disks."""

import json
import shutil
import signal
import subprocess
from collections import defaultdict, deque
from contextlib import suppress
from pathlib import Path
from time import monotonic
from typing import Any

from .certificates import find_certificates
from .record import (
    CHAIN_ID,
    PHASE_WINDOW,
    ROUND_INTERVAL,
    Action,
    DiskCensus,
    ProcessEvent,
    Record,
    SecretSnapshot,
)

HOST = "127.0.0.1"
# A slot has a peer port, a client port and a chain port.
PORTS_PER_SLOT = 3
RELAY_COUNT = 2


class Server:
    """One node or relay, across its restarts."""

    def __init__(
        self, record: Record, directory: Path, port: int, command: list[str], synced_directory: Path
    ) -> None:
        self.name = directory.name
        self.directory = directory
        self.port = port
        self.is_removed = False
        # The newest `/v1/status` of the running process.
        self.status: dict[str, Any] = {}
        # The chain API requests that the present disk has acknowledged.
        self.submissions: set[str] = set()
        self._record = record
        self._command = command
        self._data_directory = directory / "data"
        self._synced_directory = synced_directory
        self._process: subprocess.Popen[bytes] | None = None
        directory.mkdir(exist_ok=True)
        synced_directory.mkdir()

    def _record_event(self, action: Action) -> None:
        self.status = {}
        self._record.process_events.append(ProcessEvent(monotonic(), self.name, action))

    def start_process(self) -> None:
        if self._process is None and not self.is_removed:
            self._record_event("start")
            with (self.directory / "log").open("ab") as log:
                self._process = subprocess.Popen(self._command, stdout=log, stderr=log, cwd=self.directory)

    def kill_process(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._record_event("kill" if self._process.wait() == -signal.SIGKILL else "exit")
            self._process = None

    def pause_process(self) -> None:
        if self._process is not None:
            self._process.send_signal(signal.SIGSTOP)
            self._record_event("pause")

    def resume_process(self) -> None:
        if self._process is not None:
            self._record_event("resume")
            self._process.send_signal(signal.SIGCONT)

    def _map_synced_copies(self) -> dict[Path, Path]:
        """Returns the journal and history files, each with the path of its copy from `sync_recorder.c`."""
        patterns = ("journal-[01]", "history/certificates-*.bin")
        return {
            path: self._synced_directory / path.name
            for pattern in patterns
            for path in self._data_directory.glob(pattern)
        }

    def drop_unsynced_writes(self) -> bytes:
        """Reverts the killed node's journal and history to their last syncs, and returns their content."""
        content = b""
        for path, copy in self._map_synced_copies().items():
            synced_content = copy.read_bytes() if copy.exists() else bytes(path.stat().st_size)
            path.write_bytes(synced_content)
            content += synced_content
        return content

    def back_up_disk(self, backup_directory: Path) -> None:
        shutil.copytree(self._data_directory, backup_directory)

    def replace_disk(self, backup_directory: Path | None = None) -> None:
        """Kills the process, and replaces its data directory with `backup_directory` or with nothing."""
        self.kill_process()
        # Deleting it could block the event loop for seconds on a busy disk.
        self._data_directory.rename(self.directory / f"lost-{len(self._record.process_events)}")
        shutil.rmtree(self._synced_directory)
        self._synced_directory.mkdir()
        if backup_directory is not None:
            backup_directory.rename(self._data_directory)
        for path, copy in self._map_synced_copies().items():
            shutil.copyfile(path, copy)
        self.submissions = set()
        self._record_event("wipe" if backup_directory is None else "roll_back")

    def record_secrets(self, is_last: bool = False) -> None:
        secrets = {}
        for path in self._data_directory.glob("secrets/*"):
            # The node may erase the file at any time.
            with suppress(FileNotFoundError):
                if any(secret := path.read_bytes()[:32]):
                    secrets[path.stem] = secret.hex()
        self._record.secret_snapshots.append(SecretSnapshot(monotonic(), self.name, secrets, is_last))


class Cluster:
    """Sets up servers as docs/deployment.md describes. A joiner reuses the ports of a removed leaver."""

    def __init__(
        self, record: Record, binary: Path, directory: Path, synced_directory: Path, base_port: int
    ) -> None:
        self.nodes: dict[str, Server] = {}
        self.relays: list[Server] = []
        self.directory = directory
        self._record = record
        self._binary = binary
        self._synced_directory = synced_directory
        slot_count = RELAY_COUNT + record.parameters.committee_size + 3 * record.parameters.churn_limit
        self._ports = [base_port + PORTS_PER_SLOT * slot for slot in range(slot_count)]
        self.free_ports = deque(self._ports[RELAY_COUNT:])
        self._library = directory / "sync_recorder.so"
        source = Path(__file__).with_name("sync_recorder.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self._library, source], check=True)

    def list_servers(self) -> list[Server]:
        return [*self.nodes.values(), *self.relays]

    def run_command(self, *arguments: str, check: bool = True) -> int:
        """Runs `pelagic` with `arguments`, and returns its exit code."""
        with (self.directory / "commands.log").open("ab") as log:
            command = [str(self._binary), *arguments]
            return subprocess.run(command, cwd=self.directory, stdout=log, stderr=log, check=check).returncode

    def create_node(self, seeds: list[Server]) -> Server:
        name, port = f"node-{len(self._record.identities)}", self.free_ports.popleft()
        directory, synced_directory = self.directory / name, self._synced_directory / name
        joiner_options = ["--genesis=genesis.json", "--no-staker"] if seeds else []
        self.run_command("keygen", f"--directory={name}", f"--address={HOST}:{port}", *joiner_options)
        self._record.identities[name] = json.loads((directory / "public-identity.json").read_text())
        settings = {
            "genesis_file": "../genesis.json",
            "peer_listen": f"{HOST}:{port}",
            "client_listen": f"{HOST}:{port + 1}",
            "chain_listen": f"{HOST}:{port + 2}",
            "seeds": [f"{HOST}:{seed.port}" for seed in seeds],
            "relays": [f"http://{HOST}:{relay_port + 1}" for relay_port in self._ports[:RELAY_COUNT]],
        }
        (directory / "node.toml").write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        )
        if seeds:
            shutil.copy(self.directory / "anchor.json", directory)
        environment = ["env", f"LD_PRELOAD={self._library}", f"SYNCED_DIRECTORY={synced_directory}"]
        command = [*environment, str(self._binary), "node", "--config=node.toml"]
        return Server(self._record, directory, port, command, synced_directory)

    def create_genesis(self) -> None:
        for _ in range(self._record.parameters.committee_size):
            node = self.create_node(seeds=[])
            self.nodes[node.name] = node
        self._record.rosters[0] = list(self.nodes)
        self.run_command(
            "genesis",
            "--output=genesis.json",
            f"--chain-id={CHAIN_ID}",
            f"--epoch-length={self._record.parameters.epoch_length}",
            f"--round-interval-ms={round(ROUND_INTERVAL * 1000)}",
            f"--phase-window-ms={round(PHASE_WINDOW * 1000)}",
            *(f"{name}/public-identity.json" for name in self.nodes),
        )

    def create_relays(self, anchor_path: Path) -> None:
        """Publishes the anchor, and creates relays whose upstreams always include a correct member."""
        shutil.copy(anchor_path, self.directory)
        self._record.group_key = json.loads(anchor_path.read_text())["group_public_key"]
        node_ports = self._ports[RELAY_COUNT:]
        upstream_count = len(node_ports) - self._record.parameters.quorum + 1
        for index, ports in enumerate([node_ports[:upstream_count], node_ports[-upstream_count:]]):
            name, port = f"relay-{index}", self._ports[index]
            command = [str(self._binary), "relay", "--anchor=../anchor.json", "--data-directory=data"]
            command += [
                f"--listen={HOST}:{port + 1}",
                *(f"--upstream=http://{HOST}:{upstream + 1}" for upstream in ports),
            ]
            self.relays.append(
                Server(self._record, self.directory / name, port, command, self._synced_directory / name)
            )

    def cut_power(self) -> None:
        """Stops every server at once, drops the nodes' unsynced writes, and records what remains."""
        for server in self.list_servers():
            server.pause_process()
        for server in self.list_servers():
            server.kill_process()
        holders = defaultdict(list)
        for name, node in self.nodes.items():
            for encoded in find_certificates(
                node.drop_unsynced_writes(), self._record.parameters.committee_size
            ):
                holders[encoded].append(name)
        self._record.censuses.append(DiskCensus(monotonic(), dict(holders)))
