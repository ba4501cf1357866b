"""The control log of an ended epoch is fetched again if its file is lost.

blobs/log-2 (epoch 1) of one stopped member is deleted in epoch 3. With --control, it is overwritten with
zeros instead. With --all, every blob is overwritten with zeros.
"""

import sys

from support.operator_network import (
    IS_CONTROL,
    Network,
    require_condition,
    run_test,
    send_request,
    wait_until,
)


def main():
    with Network(epoch_length=100, round_interval_ms=50, phase_window_ms=200) as network:
        network.start_network()
        network.wait_for_height(310)
        node, peer = network.nodes[:2]

        def get_status_code(member):
            return send_request(member.client_port, "GET", "/v1/epochs/1")[0]

        require_condition(get_status_code(node) == 200, "epoch 1 is not served before the fault")
        node.stop_process()
        log_path = node.data_directory / "blobs/log-2"
        if IS_CONTROL or "--all" in sys.argv:
            for path in [log_path] if IS_CONTROL else list(log_path.parent.iterdir()):
                path.write_bytes(bytes(path.stat().st_size))
        else:
            log_path.unlink()
        node.start_process()
        require_condition(wait_until(node.is_ready, 30), f"not ready: {node.describe_status()}")
        is_repaired = wait_until(lambda: get_status_code(node) == 200, 45, 1)
        return (
            bool(is_repaired),
            "200 for /v1/epochs/1 within 45 s",
            f"{get_status_code(node)}, peer {get_status_code(peer)}, ready {node.is_ready()}, file exists {log_path.exists()}",
        )


run_test(main)
