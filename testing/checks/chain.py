"""The chain nodes: they produce a block per round whatever the validators do, and submit blocks and rosters."""

import asyncio
import json
from contextlib import suppress
from itertools import count
from random import Random
from time import monotonic

import msgspec

from .clients import POLL_INTERVAL, Clients
from .cluster import Server
from .record import ROUND_INTERVAL, Block, Record

FORK_PROBABILITY = 0.2
SKIP_PROBABILITY = 0.03


class Chain:
    def __init__(self, record: Record, clients: Clients) -> None:
        self._record = record
        self._clients = clients
        self._children: dict[str, list[Block]] = {}
        self._new_blocks = asyncio.Event()

    def _list_pending_blocks(self) -> list[list[Block]]:
        """Returns the descendants of the latest certified block, grouped by ascending height."""
        groups = []
        blocks = self._children.get(self._clients.latest["block_hash"], [])
        while blocks:
            groups.append(blocks)
            blocks = [child for block in blocks for child in self._children.get(block.block_hash, [])]
        return groups

    async def produce_blocks(self) -> None:
        """Extends every branch that can still become final. A single branch may fork into two or three."""
        random, start_time = Random(f"{self._record.parameters.seed}-chain"), monotonic()
        for round_number in count(1):
            due_time = start_time + round_number * ROUND_INTERVAL
            await asyncio.sleep(due_time - monotonic())
            if random.random() < SKIP_PROBABILITY:
                continue
            height, pending = len(self._record.due_times) + 1, self._list_pending_blocks()
            parents = (
                [block.block_hash for block in pending[-1]]
                if pending
                else [self._clients.latest["block_hash"]]
            )
            is_fork = random.random() < FORK_PROBABILITY and len(parents) == 1
            for parent in parents * (random.randint(2, 3) if is_fork else 1):
                block = Block(height, round_number, random.randbytes(32).hex(), parent)
                self._children.setdefault(parent, []).append(block)
                self._record.blocks.append(block)
            self._record.due_times[height] = due_time
            self._record.harness_delays.append(monotonic() - due_time)
            self._new_blocks.set()
            self._new_blocks = asyncio.Event()

    async def _submit_once(self, node: Server, method: str, path: str, body: str) -> bool:
        """Returns whether the node has the submission. A 200 is durable, so a restart causes no repetition."""
        submissions = node.submissions
        if path + body not in submissions:
            if await self._clients.send_request("chain", node, path, method, body) is None:
                return False
            submissions.add(path + body)
        return True

    async def submit_blocks(self, node: Server) -> None:
        """Gives `node` the pending blocks, and competing ones in its own order."""
        random = Random(f"{self._record.parameters.seed}-{node.name}")
        while not node.is_removed:
            new_blocks = self._new_blocks
            for block in [
                block for group in self._list_pending_blocks() for block in random.sample(group, len(group))
            ]:
                if not await self._submit_once(
                    node, "POST", "/v1/blocks", msgspec.json.encode(block).decode()
                ):
                    break
            with suppress(TimeoutError):
                async with asyncio.timeout(POLL_INTERVAL):
                    await new_blocks.wait()

    async def submit_rosters(self, node: Server) -> None:
        while not node.is_removed:
            if epoch := max(self._record.rosters):
                members = [self._record.identities[name] for name in self._record.rosters[epoch]]
                await self._submit_once(node, "PUT", f"/v1/rosters/{epoch}", json.dumps({"members": members}))
            await asyncio.sleep(ROUND_INTERVAL)
