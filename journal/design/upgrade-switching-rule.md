# The switching rule of a scheduled upgrade

## Problem

Four failures on real processes came from the rule in `scheduled-upgrades.md`. It counted announcements of any age, and only
those of the one committee that the node knew, and it ignored every certificate below the node's own `upgrade_height` H.

## The rule

A node with a pending upgrade switches in one of three cases. `UpgradeSchedule::decide_switch` has them, for the node and the simulator.

1. **`f + 1` members of its certifying committee have upgraded.** H need not be final, unless the node has an anchor and no final height.
2. **`f + 1` members of a certified committee have upgraded.** Each proves in its handshake, by a Merkle path, that its transport
   key is under the `committee_root` of a final certificate. That certificate is at or above both H and the node's final height.
3. **H is final, and `q` members of its certifying committee have upgraded or confirm H** in a handshake that the node starts after
   that. Until a member has upgraded and a certificate at or above H is announced, `q` of them must hold a share, and each later committee that is sealed or receives a
   running handoff needs `q` such members too.

## Argument

Assume at most `f` dishonest members in each committee.

- Cases 1 and 2 count within one committee, so a correct node has switched before. The first correct node therefore uses case 3:
  its height is final, and at least `q - f >= f + 1` correct members have that height. A mistake that at most `f` correct members share
  takes none of them out, whatever the dishonest ones claim.
- A Merkle path cannot be borrowed, because the handshake authenticates the transport key in its leaf.
- Members of a committee that the node has seen end count for nothing, because case 2 needs a certificate at or above its final height. A node
  without a final height knows only the genesis committee, whose members may all have left. So it also needs a certificate at or above H.
- If `q` correct members of the committee have H and one of them switches, all do: they see its certificate, and satisfy case 3 among
  themselves. That is why the conditions on shares and later committees end once a member has upgraded. They only protect availability, and a
  dishonest member that waives them could as well announce H and then stop.

## What no rule can do

Let between `f + 1` and `q - 1` correct members have H. If dishonest ones confirm H and then stop, or a member crashes between its
confirmation and its switch, neither version has a quorum until one more operator sets the keys. The nodes cannot tell that run from
one in which `q` correct members are prepared and the other `f` never will be, where they must switch. The result is a stall that a reload ends.
The new rule shortens the window for a crash or a postponement from the whole time before H to one round of handshakes.

## Options

| option | result |
| --- | --- |
| Count only connected members | A lost postponement leaves the connection intact. |
| Expire announcements | Needs handshakes between all pairs for as long as an upgrade is pending, and leaves a window of one period. |
| Handshakes only once the last announcements would suffice | Chosen. One starts every 20 ms, so by calculation 400 members switch about 5.4 s after H, and certify meanwhile. |
| Decide the switch in the control log | A new stored entry, and a member can still crash after its vote. |
| Require the later committee's quorum for following too | One dishonest member that confirms H to one node only would isolate it, although `q` correct members are prepared. |
| Follow `f + 1` receivers of a running handoff | The fault bound does not cover a roster that is never sealed. |
| Download the newest committee from an upgraded peer | About 100 KB at 400 members, so it needs a second protocol that no wire version may change. A path fits in the handshake. |
| Start a devnet's joiners with the new binary | Hides the fault in the rehearsal only. |
