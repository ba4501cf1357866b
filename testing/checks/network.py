"""A running network: its servers, their clients and chain nodes, and the operators who join and leave."""

import asyncio
import os
from collections.abc import Callable, Coroutine
from contextlib import suppress
from itertools import count
from random import Random
from time import monotonic

from .certificates import compute_committee_root
from .chain import Chain
from .clients import Clients
from .cluster import Cluster, Server
from .record import Record

READER_COUNT = 32
SEED_COUNT = 3
CONDITION_INTERVAL = 0.02
SAMPLING_INTERVAL = 2


class Network:
    def __init__(
        self, record: Record, cluster: Cluster, clients: Clients, task_group: asyncio.TaskGroup
    ) -> None:
        self.record = record
        self.parameters = record.parameters
        self.cluster = cluster
        self.clients = clients
        # The members that no new roster may drop.
        self.pinned: list[Server] = []
        # The members of the newest certified epoch, and the roster of the next one.
        self.committee: list[Server] = []
        self.roster: list[Server] = []
        self._chain = Chain(record, clients)
        self._task_group = task_group
        self._tasks: list[asyncio.Task[None]] = []

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._tasks.append(self._task_group.create_task(coroutine))
        return self._tasks[-1]

    def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        timeout = self.parameters.recovery_timeout
        deadline = monotonic() + timeout
        while not condition():
            if monotonic() > deadline:
                raise TimeoutError(f"timeout of {timeout:.0f} s while waiting for {description}")
            await asyncio.sleep(CONDITION_INTERVAL)

    async def wait_for_height(self, height: int) -> None:
        """Waits until `height` is final. The timeout restarts with each new certificate."""
        while (latest := self.clients.latest)["height"] < height:
            await self.wait_until(f"height {latest['height'] + 1}", lambda: self.clients.latest is not latest)

    async def wait_for_new_heights(self, height_count: int) -> None:
        """Waits until `height_count` heights that are not due yet are final."""
        await self.wait_for_height(len(self.record.due_times) + height_count)

    async def wait_for_recovery(self) -> None:
        """Waits until no member, joiner or relay counts as faulty."""
        height = len(self.record.due_times)

        def is_correct(server: Server) -> bool:
            is_current = (server.status.get("final_height") or 0) >= height and server.status.get(
                "state"
            ) != "recovering"
            # Unlike `has_share`, the margin covers the sealed sharing of the next epoch.
            has_full_margin = server.status.get("share_holder_margin") == self.parameters.fault_tolerance
            return is_current and (
                server not in self.committee or (has_full_margin and server.status["has_share"])
            )

        await self.wait_until(
            "every server to catch up, and every member to hold a share",
            lambda: all(map(is_correct, self.committee + self.roster + self.cluster.relays)),
        )

    def _start_server(self, server: Server) -> None:
        server.start_process()
        self._start_task(self.clients.follow_stream(server))
        self._start_task(self.clients.poll_server(server))
        if server.name in self.cluster.nodes:
            self._start_task(self._chain.submit_blocks(server))
            self._start_task(self._chain.submit_rosters(server))

    async def start_chain(self) -> asyncio.Task[None]:
        """Runs the genesis, starts the load, and returns the task that produces blocks."""
        self.cluster.create_genesis()
        self.committee = list(self.cluster.nodes.values())
        for node in self.committee:
            self._start_server(node)
        anchor_path = self.committee[0].directory / "anchor.json"
        await self.wait_until("the genesis ceremony", anchor_path.exists)
        self.cluster.create_relays(anchor_path)
        for relay in self.cluster.relays:
            self._start_server(relay)
        await self.wait_until("the relays", lambda: all(relay.status for relay in self.cluster.relays))
        await self.wait_for_recovery()
        for index in range(READER_COUNT):
            self._start_task(self.clients.read_randomly(f"reader-{index}", self.cluster))
        self._start_task(self._sample_state())
        self._start_task(self._change_committees())
        await self.wait_until("the first roster", lambda: self.roster)
        return self._start_task(self._chain.produce_blocks())

    async def _sample_state(self) -> None:
        while True:
            self.record.load_averages.append(os.getloadavg()[0])
            for node in self.cluster.nodes.values():
                node.record_secrets()
            await asyncio.sleep(SAMPLING_INTERVAL)

    async def _change_committees(self) -> None:
        """In every epoch, replaces as many members as a roster may, and gives all of them new indices."""
        random, committee = Random(f"{self.parameters.seed}-rosters"), self.committee
        for epoch in count():
            joiners = [
                await asyncio.to_thread(self.cluster.create_node, random.sample(committee, SEED_COUNT))
                for _ in range(min(self.parameters.churn_limit, len(self.cluster.free_ports)))
            ]
            for joiner in joiners:
                self.cluster.nodes[joiner.name] = joiner
                self._start_server(joiner)
            leavers = random.sample([node for node in committee if node not in self.pinned], len(joiners))
            roster = [node for node in committee + joiners if node not in leavers]
            random.shuffle(roster)
            self.roster = roster
            self.record.rosters[epoch + 1] = [node.name for node in roster]
            while self.clients.latest.get("epoch", 0) <= epoch:
                await asyncio.sleep(CONDITION_INTERVAL)
            root = compute_committee_root([self.record.identities[node.name] for node in roster])
            is_adopted = self.clients.latest["committee_root"] == root.hex()
            self.committee = committee = roster if is_adopted else committee
            for node in leavers if is_adopted else joiners:
                self._start_task(self._remove_node(node, is_leaver=is_adopted))

    async def _remove_node(self, node: Server, is_leaver: bool) -> None:
        if is_leaver:
            with suppress(TimeoutError):
                await self.wait_until(f"{node.name} to retire", lambda: node.status.get("state") == "retired")
            await asyncio.sleep(SAMPLING_INTERVAL)
            node.record_secrets(is_last=True)
        node.kill_process()
        node.is_removed = True
        del self.cluster.nodes[node.name]
        self.cluster.free_ports.append(node.port)
