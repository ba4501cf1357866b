# Setting the `finalized` tag

**Problem.** Height 18 was certified, and the chain node's `finalized` tag was 0. Bridges and wallets read that tag.

The only way to set it is `engine_forkchoiceUpdated`, which also sets the head, and has no precondition. The node already has a
client that makes this call: its consensus client. Two independent clients conflict in two ways, both seen on EthereumJS 0.10.5:

- A head that was read just before the other's update undoes that update. With the lock removed, the test "does not undo a head ..."
  moves the head back by one block. The specification lets a node skip such an update only below its finalized block.
- The other client's next call sets its own `finalized`. A zero hash resets the tag to the genesis.

| Option | Verdict |
| --- | --- |
| Send the certified block as the head | Moves the head back at every certificate |
| Read `latest`, and send it with the tag | Built, as `--no-engine-proxy`. It has both conflicts, but block production does not depend on the adapter |
| The same, only just after a new head | Not built. It makes the first conflict rare, and leaves the second |
| The consensus client connects through the adapter (chosen) | One lock orders all updates. It adds 4 to 9 ms to an update of 19 ms, and the node stops while the process is down |

The proxy is the default, since the other mode can move a head. If a consensus client bypasses it, the node's head is not the last one
that passed, and the adapter reports `engine_bypassed` and sends nothing.

The proxy also refuses a head that contradicts a certificate. It does not switch the node to the certified branch: that would lower
the head, and the consensus client would still build on its own.

It keeps no finalized block of its own, and reads the node's tag at each update. A remembered one would be unknown to a node that has
lost its disk, which would then refuse every update.

**Limits.** A head whose ancestors the node does not serve is passed on with the certified block, so only the node checks it. No other node than
EthereumJS was run, since no package of Geth or Reth was available. [Bug 166](../bugs/166-finalized-tag.md) changed the timeout and the choice of certificate.

## Wrong guesses

- EthereumJS serves a block by hash only once it is canonical. So no new head could be checked, and the tag trailed by one update.
  The proxy now takes each header from the `engine_newPayload` that the node has accepted.
- The first test of the lock passed without it: its stale head was the finalized block, which EthereumJS skips.
- As a dependency of the workspace, EthereumJS loaded the newer libraries of other packages, and failed. It has its own lock file.
