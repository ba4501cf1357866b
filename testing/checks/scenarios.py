"""Seeded faults. Each scenario starts without a faulty member, and exceeds `f` only in a recorded outage."""

import asyncio
from collections.abc import Awaitable, Callable
from random import Random
from time import monotonic

from .clients import STATUS_PATH
from .cluster import Server
from .network import Network
from .record import ROUND_INTERVAL, Absence, Outage

# Beyond the 2 s of P6: seconds for all nodes to restart, and for a returning member to derive its share.
RESTART_ALLOWANCE = 8
SHARE_ALLOWANCE = 5
MISSED_HANDOFF_COUNT = 3


def apply_fault(fault: Callable[[Server], None], servers: list[Server]) -> None:
    for server in servers:
        fault(server)


def pin_members(network: Network, random: Random) -> list[Server]:
    """Returns `f` members that stay in every committee until the scenario ends."""
    candidates = [node for node in network.committee if node in network.roster]
    network.pinned = random.sample(candidates, network.parameters.fault_tolerance)
    return network.pinned


async def wait_for_agreement(network: Network, random: Random) -> None:
    """Waits for a moment at which a height is probably between its votes and its receipt."""
    await asyncio.sleep(
        max(network.record.due_times.values()) + ROUND_INTERVAL + random.uniform(0, 0.06) - monotonic()
    )


async def wait_for_handoff(network: Network, height_offset: int) -> int:
    """Waits until `height_offset` heights after the next handoff becomes due, and returns its handoff height."""
    epoch_length = network.parameters.epoch_length
    height = epoch_length // 2 + height_offset
    while height <= len(network.record.due_times):
        height += epoch_length
    await network.wait_for_height(height)
    return height - height_offset + epoch_length // 2


async def restart_servers(network: Network, late_members: list[Server]) -> None:
    """Cuts the power of every server, and starts all but `late_members` a second later."""
    start_time = monotonic()
    network.cluster.cut_power()
    await asyncio.sleep(1)
    network.record.outages.append(Outage(start_time, monotonic(), RESTART_ALLOWANCE))
    apply_fault(
        Server.start_process,
        [server for server in network.cluster.list_servers() if server not in late_members],
    )


async def kill_members(network: Network, random: Random) -> None:
    victims = [
        *random.sample(network.committee, network.parameters.fault_tolerance),
        random.choice(network.cluster.relays),
    ]
    await wait_for_agreement(network, random)
    apply_fault(Server.kill_process, victims)
    await network.wait_for_new_heights(random.randint(3, 8))
    apply_fault(Server.start_process, victims)


async def pause_below_quorum(network: Network, random: Random) -> None:
    """Pauses `f + 1` members, and then resumes one of them."""
    victims = pin_members(network, random)
    last_victim = random.choice(
        [node for node in network.committee if node in network.roster and node not in victims]
    )
    await wait_for_agreement(network, random)
    apply_fault(Server.pause_process, [*victims, last_victim])
    start_time = monotonic()
    await asyncio.sleep(random.uniform(2, 4))
    network.record.outages.append(Outage(start_time, monotonic(), allowance=0))
    last_victim.resume_process()
    await network.wait_for_new_heights(4)
    apply_fault(Server.resume_process, victims)


async def pause_collectors(network: Network, random: Random) -> None:
    """Before each height, pauses its leader and collectors, until `f` members are paused."""
    victims: list[Server] = []
    for _ in range(8):
        await network.wait_for_new_heights(1)
        committee = network.committee
        observer = random.choice([node for node in committee if node not in victims])
        if status := await network.clients.send_request("scenario", observer, STATUS_PATH):
            for index in [status["collector_index"], *status["collector_indices"]]:
                if committee[index] not in victims and len(victims) < network.parameters.fault_tolerance:
                    victims.append(committee[index])
                    committee[index].pause_process()
    apply_fault(Server.resume_process, victims)


async def cut_power(network: Network, random: Random) -> None:
    """Cuts the power of every server. `f` members restart only after the others have certified again."""
    late_members = pin_members(network, random)
    await wait_for_agreement(network, random)
    await restart_servers(network, late_members)
    await network.wait_for_new_heights(4)
    apply_fault(Server.start_process, late_members)


async def wipe_disks(network: Network, random: Random) -> None:
    victims = [*pin_members(network, random), random.choice(network.cluster.relays)]
    await wait_for_agreement(network, random)
    apply_fault(Server.replace_disk, victims)
    apply_fault(Server.start_process, victims)


async def roll_back_disks(network: Network, random: Random) -> None:
    victims = pin_members(network, random)
    for node in victims:
        node.kill_process()
        node.back_up_disk(node.directory / "backup")
        node.start_process()
    await network.wait_for_new_heights(random.randint(4, 12))
    await wait_for_agreement(network, random)
    for node in victims:
        node.replace_disk(node.directory / "backup")
        node.start_process()


async def kill_during_handoff(network: Network, random: Random) -> None:
    """Restarts `f` dealers or receivers, one after another, from the start of a handoff."""
    await wait_for_handoff(network, height_offset=0)
    participants = list(dict.fromkeys(network.committee + network.roster))
    for node in random.sample(participants, network.parameters.fault_tolerance):
        await asyncio.sleep(random.uniform(0, 0.25))
        node.kill_process()
        node.start_process()


async def cut_power_during_handoff(network: Network, random: Random) -> None:
    """Cuts the power of every server during a ceremony, and again at the epoch boundary."""
    handoff_height = await wait_for_handoff(network, height_offset=0)
    await asyncio.sleep(random.uniform(0, 0.5))
    await restart_servers(network, late_members=[])
    await network.wait_for_height(handoff_height - random.randint(0, 1))
    await wait_for_agreement(network, random)
    await restart_servers(network, late_members=[])


async def pause_through_handoff(network: Network, random: Random) -> None:
    handoff_height = await wait_for_handoff(network, height_offset=-1)
    victims = pin_members(network, random)
    apply_fault(Server.pause_process, victims)
    await network.wait_for_height(handoff_height + 2)
    apply_fault(Server.resume_process, victims)


async def destroy_disks_after_absence(network: Network, random: Random) -> None:
    """`f` members or joiners miss three handoffs. Then `f` others lose their disks, so all `f` must sign."""
    parameters = network.parameters
    handoff_height = await wait_for_handoff(network, height_offset=-1)
    absent = network.pinned = random.sample(network.roster, parameters.fault_tolerance)
    apply_fault(Server.kill_process, absent)
    start_time = monotonic()
    await network.wait_for_height(handoff_height + (MISSED_HANDOFF_COUNT - 1) * parameters.epoch_length + 3)
    candidates = [node for node in network.committee if node in network.roster and node not in absent]
    destroyed = random.sample(candidates, parameters.fault_tolerance)
    network.pinned = absent + destroyed
    loss_time = monotonic()
    apply_fault(Server.kill_process, destroyed)
    apply_fault(Server.replace_disk, destroyed)
    network.record.absences.append(
        Absence([node.name for node in absent], [node.name for node in destroyed], start_time, loss_time)
    )
    await asyncio.sleep(1)
    network.record.outages.append(Outage(loss_time, monotonic(), SHARE_ALLOWANCE))
    apply_fault(Server.start_process, absent)
    await network.wait_for_new_heights(3)
    apply_fault(Server.start_process, destroyed)


SCENARIOS: dict[str, Callable[[Network, Random], Awaitable[None]]] = {
    scenario.__name__: scenario
    for scenario in (
        kill_members,
        pause_below_quorum,
        pause_collectors,
        cut_power,
        wipe_disks,
        roll_back_disks,
        kill_during_handoff,
        cut_power_during_handoff,
        pause_through_handoff,
        destroy_disks_after_absence,
    )
}
