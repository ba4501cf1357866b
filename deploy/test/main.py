"""Follows the runbooks as one operator, as root in the virtual machine of scripts/check-debian-packages."""

import json
import os
import re
from collections.abc import Callable
from pathlib import Path

from network import (
    FUNDED_KEY,
    Chain,
    Peer,
    request_json,
    wait_for_minimum,
    wait_for_response,
    wait_until,
)
from runbook import Procedure, run_shell

INSTALL = Procedure("deployment.md", "Install", 2)
GENESIS = Procedure("deployment.md", "Independent operators", 3)
RELAY = Procedure("deployment.md", "Relay service", 1)
ADAPTER = Procedure("deployment.md", "Adapter service", 1)
RELAYER = Procedure("deployment.md", "Relayer service", 2)
JOINING = Procedure("membership.md", "Joining", 1)
ADDRESS_CHANGE = Procedure("membership.md", "Changing an address", 2)
LEAVING = Procedure("membership.md", "Leaving", 1)
RETURNING = Procedure("membership.md", "Returning", 1)
ROSTER = Procedure("membership.md", "Submitting a roster", 1)
SENTRY = Procedure("sentries.md", "Setup", 3)
VALIDATOR_RECOVERY = Procedure("disaster-recovery.md", "Validators", 6)
RELAY_RECOVERY = Procedure("disaster-recovery.md", "Relays", 1)
CLIENT_RECOVERY = Procedure("disaster-recovery.md", "Clients", 1)

CLIENT_PORT, RELAYER_PORT, RELAY_PORT = 7401, 7404, 8080
SERVICES = ["pelagic-node", "pelagic-relay", "pelagic-adapter", "pelagic-relayer"]
EPOCH_LENGTH = 16
# With this many heights of an epoch final, a handoff to a submitted roster is due, and no other.
HANDOFF_OFFSET = 8


def read_identity() -> str:
    return Path("/var/lib/pelagic/public-identity.json").read_text()


def write_identities(directory: str, identities: list[str]) -> None:
    Path(directory).mkdir(exist_ok=True)
    for index, identity in enumerate(identities):
        Path(directory, f"{index}.json").write_text(identity)


def wait_until_active() -> None:
    wait_until("the state is active", lambda: request_json(CLIENT_PORT, "/v1/status")["state"] == "active")


def get_property(service: str, name: str) -> str:
    return run_shell(f"systemctl show --value --property {name} {service}")


class Scenario:
    """The operator joins a network, changes its address, leaves, returns, and takes part in a new genesis."""

    def __init__(self) -> None:
        self._chain = Chain()
        self._peers = [Peer(port) for port in (7410, 7420, 7430, 7440)]
        self._final_height = 0
        write_identities("identities", [peer.identity for peer in self._peers])
        run_shell(
            f"pelagic genesis --chain-id pelagic-1 --epoch-length {EPOCH_LENGTH} --round-interval-ms 60000 "
            "--output genesis.json identities/*.json"
        )
        for peer in self._peers:
            peer.start_node("genesis.json")
        self.finalize_height(1)
        Path("anchor.json").write_text(json.dumps(request_json(self._peers[0].client_port, "/v1/info")))

    def finalize_height(self, height: int) -> None:
        """Submits blocks to the peers only. The operator's validator gets them from its adapter."""
        self._chain.confirm_height(height)
        for block in map(self._chain.fetch_block, range(self._final_height + 1, height + 1)):
            for peer in self._peers:
                peer.call_chain_api("POST", "/v1/blocks", block)
        wait_for_minimum(self._peers[0].client_port, "final_height", height)
        self._final_height = height

    def get_epoch(self) -> int:
        return self._final_height // EPOCH_LENGTH

    def run_handoff(self, last_identity: str) -> None:
        """Ends the epoch with a roster of the first three peers and `last_identity`."""
        epoch = self.get_epoch()
        write_identities("next-committee", [*(peer.identity for peer in self._peers[:3]), last_identity])
        wait_for_response(CLIENT_PORT, f"/v1/certificates/latest?min_height={self._final_height}")
        ROSTER.run_block(0)
        run_shell("pelagic roster next-committee/*.json > roster.json")
        for peer in self._peers:
            peer.call_chain_api(
                "PUT", f"/v1/rosters/{epoch + 1}", json.loads(Path("roster.json").read_text())
            )
        self.finalize_height(epoch * EPOCH_LENGTH + HANDOFF_OFFSET)
        wait_for_minimum(self._peers[0].client_port, "sealed_epoch", epoch + 1)
        self.finalize_height((epoch + 1) * EPOCH_LENGTH + 1)
        member = request_json(self._peers[0].client_port, f"/v1/epochs/{epoch + 1}")["members"][3]
        assert member["address"] == json.loads(last_identity)["address"], member

    def check_operator_signs(self) -> None:
        """With one peer stopped, a quorum needs the operator's share and its adapter."""
        peer = self._peers.pop()
        peer.stop_node()
        assert len(self._peers) == 2
        self.finalize_height(self._final_height + 1)
        peer.start_node("genesis.json")
        self._peers.append(peer)

    def check_relayer_proves(self, height: int) -> None:
        wait_for_minimum(RELAY_PORT, "final_height", height)
        token = run_shell("systemd-creds decrypt /etc/pelagic/credentials/proof-token")
        wait_for_response(RELAYER_PORT, f"/v1/proofs/{height}", token=token, method="PUT")
        address = re.findall(r"0x\w{40}", Path("/etc/pelagic/relayer.env").read_text())[0]
        events = self._chain.call_method("eth_getLogs", {"address": address, "fromBlock": "0x0"})
        block_hashes = {int(event["topics"][1], 16): event["data"] for event in events}
        assert block_hashes[height] == self._chain.fetch_block(height)["block_hash"], block_hashes

    def join_committee(self) -> None:
        JOINING.run_block(0)
        ADAPTER.run_block(0)
        self.run_handoff(read_identity())
        wait_until_active()
        self._peers.pop().stop_node()
        self.check_operator_signs()

    def change_address(self) -> None:
        ADDRESS_CHANGE.run_block(0)
        self.run_handoff(read_identity())
        ADDRESS_CHANGE.run_block(1)
        self.check_operator_signs()

    def leave_committee(self) -> None:
        self._peers.append(Peer(7450, "--genesis", "genesis.json", "--no-staker"))
        self._peers[3].start_node("genesis.json", "anchor.json")
        self.run_handoff(self._peers[3].identity)
        LEAVING.run_block(0)

    def return_to_committee(self) -> None:
        RETURNING.run_block(0)
        self.run_handoff(read_identity())
        wait_until_active()
        self._peers.pop().stop_node()
        self.check_operator_signs()

    def hide_validator(self) -> None:
        """A sentry on the same machine takes over the listed address."""
        run_shell("systemctl stop pelagic-node")
        key = json.loads(read_identity())["transport_key"]
        SENTRY.run_block(0, transport_key=key, private_address="127.0.0.2")
        run_shell(SENTRY.get_block(1).replace('"10.0.0.11:7403", "10.0.0.12:7403"', '"127.0.0.2:7403"'))
        self.check_operator_signs()
        assert get_property("pelagic-sentry", "NRestarts") == "0"

    def start_bridge(self) -> None:
        RELAY.run_block(0)
        Path("relayer.key").write_text(FUNDED_KEY)
        RELAYER.run_block(0)
        RELAYER.run_block(1)
        self.check_relayer_proves(2)

    def replace_anchor(self) -> None:
        run_shell(
            f"pelagic get 2 --anchor anchor.json --url http://127.0.0.1:{RELAY_PORT} > old-certificate.json"
        )
        last_height = self._final_height
        variables = {
            "last_height": last_height,
            "last_block_hash": self._chain.fetch_block(last_height)["block_hash"],
        }
        for peer in self._peers:
            peer.stop_node()
        run_shell("systemctl stop pelagic-adapter pelagic-relayer")
        for index in range(3):
            VALIDATOR_RECOVERY.run_block(index, **variables)

        GENESIS.run_block(0)
        self._peers = [Peer(port) for port in (7510, 7520, 7530)]
        write_identities("identities", [*(peer.identity for peer in self._peers), read_identity()])
        VALIDATOR_RECOVERY.run_block(3, **variables)
        GENESIS.run_block(2)
        run_shell("systemctl start pelagic-adapter")
        for peer in self._peers:
            peer.start_node("genesis.json")
        self.finalize_height(last_height + 1)
        wait_for_minimum(CLIENT_PORT, "final_height", last_height + 1)
        VALIDATOR_RECOVERY.run_block(4, **variables)
        old_secrets = Path(f"/var/lib/pelagic-{last_height}/data/secrets/old.{last_height}")
        assert list(old_secrets.glob("share-*"))
        VALIDATOR_RECOVERY.run_block(5, **variables)
        assert not old_secrets.exists()

        RELAY_RECOVERY.run_block(0)
        assert "height 2," in CLIENT_RECOVERY.run_block(0)
        RELAYER.run_block(1)
        self.check_operator_signs()
        self.check_relayer_proves(last_height + 1)


def check_isolation() -> None:
    """Each service has its own user, which reads no other service's secrets. None has crashed."""
    user_ids = {service: get_property(service, "UID") for service in SERVICES}
    assert len({"0", *user_ids.values()}) == len(SERVICES) + 1, user_ids
    secrets = [
        ("pelagic-node", str(next(Path("/var/lib/pelagic/data/secrets").glob("share-*")))),
        ("pelagic-node", "/run/credentials/pelagic-node.service/identity.json"),
        ("pelagic-adapter", "/run/credentials/pelagic-adapter.service/chain-token"),
        ("pelagic-relayer", "/run/credentials/pelagic-relayer.service/relayer-key"),
        *(("root", f"/etc/pelagic/{name}.env") for name in ("relay", "adapter", "relayer")),
    ]
    for service, user_id in user_ids.items():
        assert get_property(service, "NRestarts") == "0", service
        command_line = Path(f"/proc/{get_property(service, 'MainPID')}/cmdline").read_text()
        assert "://" not in command_line, command_line
        for owner, path in secrets:
            output = run_shell(
                f"setpriv --reuid {user_id} --regid {user_id} --clear-groups wc {path} 2>&1 || true"
            )
            assert ("Permission denied" in output) if service != owner else output[0].isdigit(), (
                service,
                output,
            )


def check_keygen_keeps_keys() -> None:
    """Without --reuse-keys, a second run changes no credential, and leaves none decrypted."""
    checksum_command = "sha256sum /etc/pelagic/credentials/*"
    expected_checksums = run_shell(checksum_command)
    for name in ("other.json", "identity.json"):
        run_shell(
            f"""sed -i -e '1i identity_file = "{name}"' -e /^identity_file/d /var/lib/pelagic/node.toml"""
        )
        output = run_shell("! pelagic-keygen --address validator.example.org:7400 --no-staker 2>&1")
        assert "never overwrites a key" in output
    assert run_shell(checksum_command) == expected_checksums
    run_shell("test ! -e /var/lib/pelagic/identity.json -a ! -e /var/lib/pelagic/chain-token")


def check_reinstallation() -> None:
    """Neither a reload nor a package upgrade restarts the validator. An upgrade protects the URLs."""
    settings = Path("/etc/pelagic/relay.env")
    settings.chmod(0o644)
    process_id = get_property("pelagic-node", "MainPID")
    run_shell("systemctl reload pelagic-node; dpkg --install pelagic_*.deb")
    assert get_property("pelagic-node", "MainPID") == process_id
    assert settings.stat().st_mode & 0o007 == 0


def check_duplicate_stays_stopped() -> None:
    """Starts the service on other ports while a copy of the validator answers at its address."""
    run_shell(
        """
        systemctl stop pelagic-adapter pelagic-relayer pelagic-node
        cp -r /var/lib/pelagic copy
        for name in identity.json chain-token; do
            systemd-creds decrypt /etc/pelagic/credentials/$name | install -m 600 /dev/stdin copy/$name
        done
        pelagic node --config copy/node.toml &> copy/node.log &
        sed -i 's/:740/:760/' /var/lib/pelagic/node.toml
        """
    )
    wait_for_response(CLIENT_PORT, "/v1/certificates/latest")
    run_shell("systemctl start pelagic-node")
    wait_until("pelagic-node has failed", lambda: get_property("pelagic-node", "SubState") == "failed")
    assert [get_property("pelagic-node", name) for name in ("ExecMainStatus", "NRestarts")] == ["4", "0"]


def check_purge_keeps_keys() -> None:
    run_shell(
        """
        dpkg --purge pelagic pelagic-ethereum
        test ! -e /usr/bin/pelagic
        ls /etc/pelagic/credentials/identity.json /var/lib/pelagic/data/secrets/share-*
        """
    )
    assert get_property("pelagic-relay", "MainPID") == "0"


def main() -> None:
    run_shell("echo 127.0.0.1 localhost {validator,new-name,member}.example.org > /etc/hosts")
    INSTALL.run_block(0)
    run_shell("source /usr/share/bash-completion/completions/pelagic; complete -p pelagic")
    warnings = run_shell("systemd-analyze verify /lib/systemd/system/pelagic-* 2>&1")
    assert not warnings, warnings

    scenario = Scenario()
    # Each part has its own machine, and they run in parallel.
    steps_by_part: dict[str, list[Callable[[], None]]] = {
        "membership": [
            scenario.change_address,
            scenario.leave_committee,
            scenario.return_to_committee,
            scenario.hide_validator,
        ],
        "recovery": [
            scenario.leave_committee,
            scenario.return_to_committee,
            scenario.start_bridge,
            scenario.replace_anchor,
            check_isolation,
        ],
        "services": [
            scenario.start_bridge,
            check_keygen_keeps_keys,
            check_reinstallation,
            check_duplicate_stays_stopped,
            check_purge_keeps_keys,
        ],
    }
    steps = [scenario.join_committee, *steps_by_part[os.environ["RUNBOOK_PART"]]]
    for step in steps:
        step()
        print(f"ok: {step.__name__}")
    print(f"packages: {len(steps)} passed, 0 failed")


if __name__ == "__main__":
    try:
        main()
    except Exception:
        print(run_shell("set +e; tail ./*/node.log; journalctl --lines 60 --unit 'pelagic-*'; true"))
        raise
