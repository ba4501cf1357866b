# `repeatMessage` compared 27 bytes of a hash

- **Found by** [the gateway's review](../reviews/message-gateway.md).
- **Symptom.** A sender who finds a collision, in about 2^108 hashes, could repeat its message under another sender. The curve and the other hashes are meant to take about 2^128.
- **Cause.** The hash shared a storage slot with the block's number.
- **Fix.** The hash has its own slot. The numbers are an array, six per slot, whose length is the next nonce. The ABI is unchanged, so the relayer serves both versions.
- **Rejected, by reasoning.** A second slot per message, for 22,100 gas each. Storing the sender in place of the hash's rest: two payloads of one sender could still collide.
- **Cost.** `sendMessage` took 60,258 gas. It takes 65,344, and 82,444 for every sixth message. A deployed gateway keeps the short hash.
- **Test.** `gateway.test.ts`: "repeats no message whose hash differs ...".
