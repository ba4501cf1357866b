"""Heights must become final while q members of their own committee are reachable.

The committee of epoch 0 is A, B, C, E, and that of epoch 1 is A, B, C, J. J's node is not started yet, and
C stops after the handoff is sealed. Every height of epoch 0 becomes final. Then the leaver E stops, and J
starts. A, B and J are a quorum of epoch 1, and A and B hold J's bundle.

With --control, E keeps running.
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

EPOCH_LENGTH, FINALITY_TIMEOUT = 60, 60


async def main():
    with Network(4, epoch_length=EPOCH_LENGTH, joiner_count=1) as network:
        member_a, member_b, member_c, leaver = members = network.members
        (joiner,) = network.joiners
        roster = [member_a, member_b, member_c, joiner]
        await network.run_genesis()
        for member in members:
            status, reply = await member.submit_roster(1, roster)
            require_condition(
                status == 200, f"validator {member.index} answered the roster with {status} {reply}"
            )
        tip = await network.finalize_blocks(members, create_branch(network.root_block, EPOCH_LENGTH * 2 // 3))

        async def is_sealed():
            return all([(await member.get_status()).get("sealed_epoch") == 1 for member in members])

        require_condition(await wait_until(is_sealed, 60), "epoch 1 is not sealed after 60 s")
        member_c.stop_process()
        tip = await network.finalize_blocks(
            [member_a, member_b, leaver], create_branch(tip, EPOCH_LENGTH - tip["height"])
        )
        if not IS_CONTROL:
            leaver.stop_process(signal.SIGTERM)
        network.prepare_joiner(joiner)
        joiner.start_process()
        require_condition(await wait_until(joiner.list_blocks, 10), "the chain API of J is unavailable")
        log_message("J answered the roster with", await joiner.submit_roster(1, roster))

        block = create_block(tip)
        await network.submit_blocks([member_a, member_b, joiner], [block])
        expected = f"height {block['height']} of epoch 1 final with 3 of its 4 members reachable"
        if await wait_until(lambda: member_b.get_certificate(block["height"]), FINALITY_TIMEOUT):
            return True, expected, "final"
        status = await joiner.get_status()
        log_message("problems of J:", status["problems"])
        leaver.start_process()
        is_final_with_leaver = bool(
            await wait_until(lambda: member_b.get_certificate(block["height"]), FINALITY_TIMEOUT)
        )
        return (
            False,
            expected,
            (
                f"not final after {FINALITY_TIMEOUT} s, J is {status['state']} with sealed_epoch {status['sealed_epoch']}; "
                f"is_final_with_leaver={is_final_with_leaver}"
            ),
        )


run_test(main)
