"""Heights must become final while q members of their own committee are reachable.

The committee of epoch 0 is A, B, C, E. The roster of epoch 1 replaces E by J, whose node is not started
yet. After the handoff is sealed, with a third of epoch 0 remaining, C stops. A, B and E are a quorum, and
continue to certify. Then A restarts, with its data intact.

With --control, A does not restart.
"""

import signal

from support.validator_network import (
    IS_CONTROL,
    Network,
    create_block,
    create_branch,
    log_message,
    require_condition,
    run_test,
    wait_until,
)

EPOCH_LENGTH, FINALITY_TIMEOUT = 60, 30


async def main():
    with Network(4, epoch_length=EPOCH_LENGTH, joiner_count=1) as network:
        member_a, member_b, member_c, leaver = members = network.members
        (joiner,) = network.joiners
        await network.run_genesis()
        for member in members:
            status, reply = await member.submit_roster(1, [member_a, member_b, member_c, joiner])
            require_condition(
                status == 200, f"validator {member.index} answered the roster with {status} {reply}"
            )
        tip = await network.finalize_blocks(members, create_branch(network.root_block, EPOCH_LENGTH * 2 // 3))

        async def is_sealed():
            return all([(await member.get_status()).get("sealed_epoch") == 1 for member in members])

        require_condition(await wait_until(is_sealed, 60), "epoch 1 is not sealed after 60 s")
        member_c.stop_process()
        running = [member_a, member_b, leaver]
        tip = await network.finalize_blocks(running, create_branch(tip, 2))
        if not IS_CONTROL:
            member_a.stop_process(signal.SIGTERM)
            member_a.start_process()
            require_condition(await wait_until(member_a.list_blocks, 10), "the chain API of A is unavailable")

        block = create_block(tip)
        await network.submit_blocks(running, [block])
        expected = f"height {block['height']} of epoch 0 final with 3 of its 4 members reachable"
        if await wait_until(lambda: member_b.get_certificate(block["height"]), FINALITY_TIMEOUT):
            return True, expected, "final"
        status = await member_a.get_status()
        log_message("problems of A:", status["problems"])
        log_message("problems of B:", (await member_b.get_status())["problems"])
        network.prepare_joiner(joiner)
        joiner.start_process()
        is_final_with_joiner = bool(
            await wait_until(lambda: member_b.get_certificate(block["height"]), FINALITY_TIMEOUT)
        )
        return (
            False,
            expected,
            f"not final after {FINALITY_TIMEOUT} s, A is {status['state']}; is_final_with_joiner={is_final_with_joiner}",
        )


run_test(main)
