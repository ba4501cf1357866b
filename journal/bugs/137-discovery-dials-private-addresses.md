# 137: a member could make relays dial any private address

**Found** in the journal of 0.4.0. Discovery used any `client_url` that a member had signed, so a dishonest one could direct a relay's requests to its loopback, its private network or a link-local service.

**Fix.** The connector checks every resolved address at each connection, so a name that changes its address gains nothing. What it allows follows from the certified committee:

| option | verdict |
| --- | --- |
| Only public addresses, and an option for others | breaks every devnet and private network |
| Private ones if a configured upstream is private | unsafe in the usual deployment, a relay beside its operator's validator |
| Private ones if most listed URLs are | an upstream can list only dishonest members |
| Private or loopback ones if over two thirds of the committee's peer addresses are | chosen: a dishonest third can neither cause nor prevent it |

**Cost.** Up to 32 lookups per changed list. A relay that cannot resolve the peer addresses of a private committee must list its validators with `--upstream`.
`validators-v1.json` gains an optional field; for a file without it, see `new-upgraded-relay-refuses-stored-validators.md`.

**Tests.** `member_of_a_remote_committee_cannot_name_a_service_of_the_relays_host`, and those of `address_scope.rs`.

## A private committee

A member could still name any private address, and so reach every network to which the relay has a route.

| option | verdict |
| --- | --- |
| Only the host of the member's own peer address | The member chooses that too, and a host name can resolve to any address at any time. |
| The smallest network with over two thirds of a sample of 32 | A dishonest third exceeds a third of that sample in nearly half of the draws, and then widens the network. |
| **The same for all members that resolve within 2 s** | Chosen. It lies within any network that contains the correct members. |

**Cost.** Up to 1,000 lookups per changed list of a private committee, 32 at a time. A validator whose client API is outside that network is no longer discovered.

**Tests.** `member_of_a_private_committee_cannot_name_another_private_network`.

## Another host of the same network

**Fix.** If over two thirds of the peer addresses are IP addresses, only those hosts of the network are allowed. A member then reaches one foreign host per roster, in public, and every validator dials that host anyway.
A skipped validator caused no log line; it now causes a warning, at most once a minute.

| option for the rest | verdict |
| --- | --- |
| The same for resolved host names | Argued. The owner of a name changes its address at will, and a relay would lose all validators after their pods have moved. |
| Let an upstream list only hosts that it has authenticated | Argued. A discovered upstream can be the dishonest member. |
| A challenge before the first request | Argued. That is a packet to the same host. |

No rule on the certified data closes it: a correct member at an address, and a dishonest one that names that address, have the same entry. It would take signatures of `f + 1` members on each peer's observed address, a new protocol.

**Cost.** In such a committee, a validator whose client API is on another private host is no longer discovered.

**Tests.** `member_of_a_private_committee_cannot_name_another_host_of_its_network`. `member_cannot_name_another_host_by_its_peer_address` is expected to fail.
