"""Runs the scenarios on a real network, and fills a record."""

import asyncio
from itertools import count
from random import Random
from time import monotonic

from aiohttp import ClientSession, TCPConnector

from .analysis import Analysis
from .certificates import sign_certificate
from .clients import Clients
from .cluster import Cluster
from .network import Network
from .record import Record, VerifierProbe
from .scenarios import SCENARIOS


async def run_scenarios(network: Network, names: list[str], duration: float) -> None:
    """Runs each of `names` once in a seeded order, and repeats them until `duration` has passed."""
    producer = await network.start_chain()
    random, start_time = Random(network.parameters.seed), monotonic()
    order = (name for _ in count() for name in random.sample(names, len(names)))
    await network.wait_for_new_heights(4)
    await network.wait_for_recovery()
    for index, name in enumerate(order):
        if index >= len(names) and monotonic() - start_time > duration:
            break
        print(
            f"{monotonic() - start_time:5.0f} s, height {network.clients.latest['height']}: {name}",
            flush=True,
        )
        network.record.scenarios.append((monotonic(), name))
        await SCENARIOS[name](network, Random(f"{network.parameters.seed}-{index}"))
        await network.wait_for_new_heights(1)
        await network.wait_for_recovery()
        network.pinned = []
    producer.cancel()
    await network.wait_for_new_heights(0)
    await asyncio.gather(*map(network.clients.read_history, network.committee + network.cluster.relays))


async def run_network(record: Record, cluster: Cluster, names: list[str], duration: float) -> None:
    try:
        async with (
            ClientSession(connector=TCPConnector(limit=0)) as session,
            asyncio.TaskGroup() as task_group,
        ):
            network = Network(record, cluster, Clients(record, session), task_group)
            try:
                await run_scenarios(network, names, duration)
            except TimeoutError as error:
                record.abort_reason = str(error)
            network.cancel_tasks()
    finally:
        for server in cluster.list_servers():
            server.kill_process()


def probe_with_group_secret(record: Record, cluster: Cluster) -> None:
    """Interpolates the group secret, searches all files for it, and signs around each epoch boundary."""
    analysis = Analysis(record)
    if not analysis.collect_shares():
        return
    secret = analysis.compute_group_secret()
    encodings = [secret.to_be_bytes(), secret.to_le_bytes()]
    encodings += [encoded.hex().encode() for encoded in encodings]
    for path in cluster.directory.rglob("*"):
        if path.is_file() and any(map(path.read_bytes().__contains__, encodings)):
            record.files_with_group_secret.append(str(path))
    for epoch in record.rosters:
        handoff_height = (epoch + 1) * record.parameters.epoch_length
        for height in (handoff_height, handoff_height + 1):
            certificate = sign_certificate(analysis.chain[1]._replace(epoch=epoch, height=height), secret)
            exit_code = cluster.run_command(
                "verify", "--anchor=anchor.json", certificate.encode_hex(), check=False
            )
            record.verifier_probes.append(VerifierProbe(epoch, height, exit_code == 0))
