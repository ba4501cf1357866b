"""HTTP clients that record every request and response."""

import asyncio
import json
import sys
from contextlib import suppress
from random import Random
from time import monotonic
from typing import Any

from aiohttp import ClientError, ClientSession, ClientTimeout

from .cluster import HOST, Cluster, Server
from .record import Exchange, Record

STREAM_PATH = "/v1/certificates/stream"
LATEST_PATH = "/v1/certificates/latest"
STATUS_PATH = "/v1/status"
POLL_INTERVAL = 0.1
REQUEST_TIMEOUT = ClientTimeout(total=3)
# An idle stream carries a comment every 2 s.
STREAM_TIMEOUT = ClientTimeout(sock_connect=3, sock_read=5)


class Clients:
    def __init__(self, record: Record, session: ClientSession) -> None:
        self._record = record
        self._session = session
        # Bounds the total rate of polls, so that one Python thread can serve a large committee.
        self._poll_interval = max(POLL_INTERVAL, record.parameters.committee_size / 150)
        # The highest certificate that any stream has delivered.
        self.latest: dict[str, Any] = {"height": 0, "round": 0, "block_hash": "00" * 32}

    def _record_exchange(
        self,
        client: str,
        server: Server,
        path: str,
        request: str,
        start_time: float,
        status: int,
        response: str,
    ) -> None:
        exchange = Exchange(
            client, server.name, path, request, start_time, monotonic(), status, sys.intern(response)
        )
        self._record.exchanges.append(exchange)

    async def send_request(
        self, client: str, server: Server, path: str, method: str = "GET", body: str = ""
    ) -> dict[str, Any] | None:
        """Returns the document of a 200 response. A request with a `body` goes to the chain API."""
        url = f"http://{HOST}:{server.port + (2 if body else 1)}{path}"
        headers = (
            {"Authorization": f"Bearer {(server.directory / 'chain-token').read_text().strip()}"}
            if body
            else {}
        )
        start_time = monotonic()
        try:
            async with self._session.request(
                method, url, data=body or None, headers=headers, timeout=REQUEST_TIMEOUT
            ) as response:
                status, text = response.status, await response.text()
        except (ClientError, TimeoutError) as error:
            status, text = 0, type(error).__name__
        self._record_exchange(client, server, path, body, start_time, status, text)
        return json.loads(text) if status == 200 else None

    async def follow_stream(self, server: Server) -> None:
        """Subscribes from the first height, and resumes after each disconnection."""
        headers: dict[str, str] = {}
        while not server.is_removed:
            url = f"http://{HOST}:{server.port + 1}{STREAM_PATH}?from=1"
            start_time = monotonic()
            with suppress(ClientError, TimeoutError):
                async with self._session.get(url, headers=headers, timeout=STREAM_TIMEOUT) as response:
                    async for line in response.content:
                        if line.startswith(b"data: ") and line.endswith(b"\n"):
                            text = line.removeprefix(b"data: ").decode().strip()
                            self._record_exchange(
                                "subscriber", server, STREAM_PATH, "", start_time, 200, text
                            )
                            certificate = json.loads(text)
                            headers = {"Last-Event-ID": str(certificate["height"])}
                            self.latest = max(
                                self.latest, certificate, key=lambda document: document["height"]
                            )
            await asyncio.sleep(POLL_INTERVAL)

    async def poll_server(self, server: Server) -> None:
        while not server.is_removed:
            await self.send_request("poller", server, LATEST_PATH)
            # A fault replaces `server.status`, which discards a response that was in flight.
            status = server.status
            status.update(await self.send_request("poller", server, STATUS_PATH) or {})
            await asyncio.sleep(self._poll_interval)

    async def read_randomly(self, client: str, cluster: Cluster) -> None:
        """Reads from random servers, mostly recent heights, and keeps a high-water mark."""
        random = Random(f"{self._record.parameters.seed}-{client}")
        high_water_mark = 1
        while True:
            age = int(random.paretovariate(0.5)) - 2
            height, round_number = (max(1, self.latest[field] - age) for field in ("height", "round"))
            paths = [
                f"{LATEST_PATH}?min_height={high_water_mark}",
                f"/v1/certificates/{height}",
                f"/v1/certificates?from={height}&limit={random.randint(1, 8)}",
                f"/v1/rounds/{round_number}",
                "/v1/info",
            ]
            document = await self.send_request(
                client, random.choice(cluster.list_servers()), random.choice(paths)
            )
            high_water_mark = max(high_water_mark, (document or {}).get("height", 0))
            await asyncio.sleep(POLL_INTERVAL)

    async def read_history(self, server: Server) -> None:
        """Reads every height from `server`, unless that takes longer than `recovery_timeout`."""
        height, deadline = 1, monotonic() + self._record.parameters.recovery_timeout
        while height in self._record.due_times and monotonic() < deadline:
            document = await self.send_request(
                "auditor", server, f"/v1/certificates?from={height}&limit=1000"
            )
            height += len(document["certificates"]) if document else 0
            await asyncio.sleep(POLL_INTERVAL)
