"""Runs two hidden and two public validators through a genesis, a handoff, and each failure of a sentry."""

import signal
import time

from sentry_addresses import check_address_layouts
from sentry_hosts import (
    BINARY,
    CLIENT_PORT,
    FAULTS,
    METRICS_PORT,
    Committee,
    Validator,
    enter_workspace,
    wait_until,
)

EPOCH_LENGTH = 32
# With this many heights of an epoch final, a handoff is due even without a roster.
HANDOFF_OFFSET = 22
RELAY_PORT = 8080


def describe_sentries(status: dict[str, list[dict[str, str]]]) -> str:
    return "".join(problem["message"] for problem in status["problems"] if problem["code"] == "sentry_down")


def check_genesis_with_a_killed_sentry(committee: Committee) -> None:
    hidden = committee.validators[0]
    committee.start_services()
    wait_until("a peer has connected", lambda: hidden.fetch_status()["connected_peers"])
    sentry = hidden.sentries[0]
    restore_sentry = sentry.inject_fault("killed")
    committee.wait_for_shares()
    committee.finalize_heights(1)
    committee.wait_for_datagram_paths()
    hidden.wait_for_status(
        "names the sentry", lambda status: "entry 0 is disconnected" in describe_sentries(status)
    )
    restore_sentry()
    hidden.wait_for_status("has both sentries", lambda status: not describe_sentries(status))
    assert sentry.fetch_text(METRICS_PORT, "/readyz") == "ok\n"


def check_duplicate_exits(committee: Committee) -> None:
    hidden = committee.validators[0]
    hidden.run_shell(
        f"""
        cd {hidden.directory}; mkdir copy; cp identity.json chain-token genesis.json anchor.json copy
        sed 's/:740\\([12]\\)/:760\\1/' node.toml > copy/node.toml
        """
    )
    assert hidden.start_node("copy/node.toml").wait(timeout=180) == 4
    assert hidden.is_running()


def check_each_fault(committee: Committee) -> None:
    """Without one public validator, each quorum needs both hidden ones."""
    committee.validators[3].send_signal(signal.SIGKILL)
    for index, fault in enumerate(FAULTS):
        hidden = committee.validators[index % 2]
        hidden.wait_for_metric("pelagic_connected_sentries", 2)
        restore_sentry = hidden.select_active_sentry().inject_fault(fault)
        committee.finalize_heights(2)
        committee.wait_for_datagram_paths()
        restore_sentry()
    committee.validators[3].start_service()
    committee.wait_for_shares()


def check_handoff_with_a_paused_sentry(committee: Committee) -> None:
    """The paused sentry's address comes first, and its kernel accepts connections."""
    hidden = committee.validators[0]
    hidden.wait_for_metric("pelagic_connected_sentries", 2)
    restore_sentry = hidden.sentries[0].inject_fault("paused")
    for count in (8, HANDOFF_OFFSET - committee.final_height - 8):
        committee.finalize_heights(count)
    for validator in committee.validators:
        validator.wait_for_status("has sealed epoch 1", lambda status: status["sealed_epoch"] == 1)
    committee.finalize_heights(EPOCH_LENGTH - HANDOFF_OFFSET)
    committee.wait_for_shares()
    committee.validators[3].send_signal(signal.SIGKILL)
    committee.finalize_heights(1)
    assert hidden.fetch_status()["carried_over"] is False
    restore_sentry()


def check_recovery_from_no_sentry(committee: Committee) -> None:
    hidden = committee.validators[0]
    for sentry in hidden.sentries:
        sentry.send_signal(signal.SIGKILL)
    hidden.send_signal(signal.SIGTERM)
    assert hidden.process is not None and hidden.process.returncode == 0
    hidden.start_service()
    hidden.wait_for_status(
        "names both sentries", lambda status: describe_sentries(status).count("refused") == 2
    )
    hidden.sentries[1].start_service()
    committee.finalize_heights(1)


def check_relay_follows(committee: Committee) -> None:
    hidden = committee.validators[0]
    hidden.run_shell(
        f"""
        sed -i 's/^client_listen.*/client_listen = "0.0.0.0:{CLIENT_PORT}"/' {hidden.directory}/node.toml
        nft add rule inet pelagic input ip saddr 10.0.0.12 tcp dport {CLIENT_PORT} accept
        """
    )
    hidden.send_signal(signal.SIGTERM)
    hidden.start_service()
    host = hidden.sentries[1]
    host.start_process(
        f"exec {BINARY} relay --anchor {hidden.directory}/anchor.json --upstream http://10.0.0.2:{CLIENT_PORT} "
        f"--listen 127.0.0.1:{RELAY_PORT} --data-directory relay &> relay.log"
    )
    latest_path = f"/v1/certificates/latest?min_height={committee.final_height}"
    wait_until("the relay has the last height", lambda: host.fetch_text(RELAY_PORT, latest_path))
    wait_until("the relay has the epoch", lambda: host.fetch_text(RELAY_PORT, "/v1/epochs/1"))
    for path in ("/v1/status", "/v1/epochs/1", "/metrics"):
        assert_hidden(hidden, host.fetch_text(RELAY_PORT, path))


def assert_hidden(hidden: Validator, text: str) -> None:
    assert "10.0.0.2" not in text and f"{hidden.public_ip}:" not in text, text


def check_nothing_has_leaked(committee: Committee) -> None:
    for hidden in committee.validators[:2]:
        assert "counter packets 0 " in hidden.run_shell("nft list chain inet pelagic output")
        assert ":7400 " not in hidden.run_shell("ss --listening --tcp --udp --numeric")
        for validator in committee.list_running():
            for path in ("/v1/status", "/v1/members", "/v1/client-urls", "/v1/epochs/1", "/metrics"):
                assert_hidden(hidden, validator.fetch_text(CLIENT_PORT, path))
        for sentry in hidden.sentries:
            assert_hidden(hidden, (sentry.directory / "log").read_text())
        assert_hidden(hidden, hidden.sentries[1].fetch_text(METRICS_PORT, "/metrics"))
        # The counter does show a leak.
        hidden.run_shell(f"! echo > /dev/udp/{committee.validators[2].public_ip}/7400 2>/dev/null")
        assert "counter packets 1 " in hidden.run_shell("nft list chain inet pelagic output")


def main() -> None:
    with enter_workspace():
        committee = Committee(
            2, f"--epoch-length {EPOCH_LENGTH} --round-interval-ms 1000 --phase-window-ms 1000"
        )
        for step in (
            check_genesis_with_a_killed_sentry,
            check_duplicate_exits,
            check_each_fault,
            check_handoff_with_a_paused_sentry,
            check_recovery_from_no_sentry,
            check_relay_follows,
            check_nothing_has_leaked,
            check_address_layouts,
        ):
            started_at = time.monotonic()
            step(committee)
            print(f"ok: {step.__name__} ({time.monotonic() - started_at:.1f} s)")


if __name__ == "__main__":
    main()
