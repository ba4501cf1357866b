"""`audit` does not record an invalid signature, so the next start is ready without that height.

The record of height 20 is altered and gets a valid CRC-32. With --control its CRC-32 stays invalid.
"""

import zlib

from support.operator_network import (
    IS_CONTROL,
    Network,
    require_condition,
    run_command,
    run_test,
    wait_until,
)


def main():
    with Network(epoch_length=10000) as network:
        network.start_network()
        network.wait_for_height(100)
        node, height = network.nodes[0], 20
        node.stop_process()
        path = next(node.data_directory.glob("history/certificates-v1-*.bin"))
        size, content = int(path.stem.split("-")[-1]), bytearray(path.read_bytes())
        offset = (height - 1) * (size + 4)
        content[offset + 40] ^= 1
        if not IS_CONTROL:
            covered = (
                path.with_name("anchor.json").read_bytes()
                + height.to_bytes(8, "big")
                + content[offset : offset + size]
            )
            content[offset + size : offset + size + 4] = zlib.crc32(covered).to_bytes(4, "big")
        path.write_bytes(content)
        require_condition(
            run_command("audit", "--data-directory", node.data_directory).returncode == 1, "audit passed"
        )
        node.start_process()
        require_condition(wait_until(node.is_ready, 60), "the node is not ready")
        node.stop_process()
        result = run_command("audit", "--data-directory", node.data_directory)
        return (
            result.returncode == 0,
            "an intact history once the node is ready",
            (result.stdout + result.stderr).strip(),
        )


run_test(main)
