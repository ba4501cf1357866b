"""A genesis member that missed the genesis derives its share whenever it starts.

D misses the genesis. A, B and C are replaced one per epoch, and retire. Every copy of the genesis seal is
deleted while the joiners are stopped. J3 crashes, and D starts with J1 and J2 as seeds. With --control, no
file is deleted.
"""

import signal

from support.proxied_network import (
    IS_CONTROL,
    Network,
    log_message,
    require_condition,
    run_scenario,
)

EPOCH_LENGTH = 40


async def check_absent_member():
    async with Network(EPOCH_LENGTH, joiner_count=3) as network:
        *leavers, absent = committee = list(network.members)
        *successors, faulty = network.joiners
        await network.run_genesis(leavers)
        await network.require_height(3, leavers)
        for epoch, (leaver, joiner) in enumerate(zip(leavers, network.joiners), 1):
            await network.replace_member(epoch, committee, leaver, joiner)
        for joiner in network.joiners:
            joiner.stop_process(signal.SIGTERM)
        seal_paths = [path for joiner in network.joiners for path in joiner.list_files("**/genesis-seal*")]
        require_condition(seal_paths, "no joiner has a file named genesis-seal*")
        if not IS_CONTROL:
            for path in seal_paths:
                path.unlink()
        for joiner in network.joiners:
            joiner.start_process()
        await network.require_height(network.final_height + 3, network.joiners)
        log_message(
            "seal files:",
            {joiner: len(joiner.list_files("blobs/genesis-seal*")) for joiner in network.joiners},
        )
        faulty.stop_process()
        absent.seeds = successors
        absent.start_process()
        expected_height = network.final_height + 5
        is_final = await network.advance_with_restart(expected_height)
        actual = f"final_height={network.final_height}; {absent}: {await absent.describe_status()}"
        return is_final, f"final_height={expected_height} with 3 of 4 members running", actual


run_scenario(check_absent_member)
