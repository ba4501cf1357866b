"""After a transient read error, intact records are never read again, and the chain stalls until a restart.

Shortly after a restart, reads of the record file return EIO on every validator for 1 s. No stored byte is
damaged. A supervisor restarts a validator that exits. With --control no read fails.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from support.operator_network import (
    IS_CONTROL,
    Network,
    log_message,
    require_condition,
    run_test,
    send_request,
    wait_until,
)


def main():
    with Network(epoch_length=100) as network:
        library_path, trigger_path = network.directory / "read_faults.so", network.directory / "fail-reads"
        source_path = Path(__file__).parent / "support/read_faults.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        environment = os.environ | {"LD_PRELOAD": str(library_path), "FAULT_TRIGGER_PATH": str(trigger_path)}
        for node in network.nodes:
            node.process_options = {"env": environment}
            node.is_supervised = True
        network.height_limit = 104
        network.start_network()
        require_condition(
            wait_until(lambda: all(node.get_height() == 104 for node in network.nodes), 60),
            "height 104 is not final",
        )
        time.sleep(3)
        # The restart empties the protocol's cache of recent certificates, which would supply the heights again.
        for node in network.nodes:
            node.stop_process()
            node.start_process()
        network.height_limit = 106
        require_condition(
            wait_until(lambda: all(node.get_height() == 106 for node in network.nodes), 60),
            "height 106 is not final",
        )

        def list_missing():
            return [
                height
                for height in range(1, 107)
                if not any(node.fetch_json(f"/v1/certificates/{height}") for node in network.nodes)
            ]

        time.sleep(3)
        require_condition(not list_missing(), "a height is missing before the fault")
        if not IS_CONTROL:
            trigger_path.touch()
        network.height_limit = 107
        time.sleep(1)
        trigger_path.unlink(missing_ok=True)
        network.height_limit = None
        wait_until(lambda: network.final_height > 120 and not list_missing(), 60, 1)
        missing, final_height, node = list_missing(), network.final_height, network.nodes[0]
        log_message(
            "block 107:",
            send_request(
                node.chain_port, "POST", "/v1/blocks", json.dumps(network.build_block(107)), node.token
            ),
        )
        return (
            final_height > 120 and not missing,
            "progress and every final height within 60 s",
            f"final_height {final_height}, {len(missing)} heights on no validator",
        )


run_test(main)
