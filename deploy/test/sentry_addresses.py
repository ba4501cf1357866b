"""Checks that agreement uses datagrams through a sentry that has several addresses, or is behind NAT on either side."""

import signal

from runbook import run_shell
from sentry_hosts import Committee, Host


def check_address_layouts(committee: Committee) -> None:
    """The first validator lists only its first sentry, and each quorum needs it."""
    hidden, router = committee.validators[0], Host(99)
    sentry = hidden.sentries[0]
    for host in (hidden.sentries[1], committee.validators[3]):
        host.send_signal(signal.SIGKILL)
    router.attach_bridge("private", sentry.find_private_bridge(), "10.0.0.99")
    hidden.run_shell("nft flush ruleset; ip address add fd00::2/64 dev private nodad")
    # The kernel would choose 10.0.0.11, fd00::3 and 203.0.113.111 as the sources.
    sentry.run_shell(
        f"""
        ip address add 10.0.0.21/24 dev private
        for ip in fd00::21 fd00::3; do ip address add $ip/64 dev private nodad; done
        ip address flush dev public
        for ip in 203.0.113.111 {sentry.public_ip}; do ip address add $ip/24 dev public; done
        """
    )
    router.run_shell(
        f"""
        echo 1 > /proc/sys/net/ipv4/ip_forward
        nft --file - <<END
        table ip nat {{
          chain prerouting {{
            type nat hook prerouting priority dstnat
            meta l4proto {{ tcp, udp }} th dport 7500 dnat to 10.0.0.21:7403
            ip daddr {sentry.public_ip} meta l4proto {{ tcp, udp }} th dport 7400 dnat to 10.0.0.11
          }}
          chain postrouting {{
            type nat hook postrouting priority srcnat
            ip saddr 10.0.0.0/24 masquerade random
          }}
        }}\nEND
        """
    )

    def check_layout(entry: str, options: str) -> None:
        for host in (hidden, sentry):
            host.send_signal(signal.SIGTERM)
        sentry.start_service(options)
        run_shell(f"sed -i 's/^sentries.*/sentries = [\"{entry}\"]/' {hidden.directory}/node.toml")
        hidden.start_service()
        committee.wait_for_datagram_paths()
        committee.finalize_heights(1)

    check_layout("10.0.0.21:7403", f"--validator-listen 10.0.0.21:7403 --listen {sentry.public_ip}:7400")
    check_layout("10.0.0.21:7403", "--validator-listen 0.0.0.0:7403")
    check_layout("10.0.0.21:7403", "--validator-listen [::]:7403")
    check_layout("[fd00::21]:7403", "--validator-listen [::]:7403")
    translation = "--translated-address 10.0.0.99:7500"
    check_layout("10.0.0.99:7500", f"--validator-listen 0.0.0.0:7403 {translation}")

    # The router takes the listed address.
    sentry.run_shell("ip address flush dev public; ip route add default via 10.0.0.99")
    router.run_shell(f"ip address flush dev public; ip address add {sentry.public_ip}/24 dev public")
    for validator in committee.validators:
        for neighbor in (validator, *validator.sentries):
            neighbor.run_shell("ip neighbor flush all")
    check_layout("10.0.0.99:7500", f"--validator-listen 10.0.0.21:7403 {translation}")
