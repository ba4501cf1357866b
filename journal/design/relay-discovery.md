# How a relay finds current validators

## Problem

Up to a tenth of the committee leaves in each epoch. A relay with fixed upstreams loses them all in time, and needed a restart with new ones. An upstream is untrusted,
so it must not be able to choose where the relay connects.

## Options

All were judged by reasoning.

| source of a validator's client URL | why not |
| --- | --- |
| an upstream's unsigned list | It can name any address |
| the host of the certified peer address, with a conventional port | A guess. It cannot name a proxy or TLS, and connects to validators that invited nobody |
| a field of the identity | `committee_root` covers only five fields, and each change of the URL would need a roster |
| **a URL that the vote key signs, sent in the handshake between validators** | chosen. It needs no new message, and the relay checks it against a certified committee |

A dishonest member can still name any host and port. It cannot choose a path or credentials, and sees no response.

## Why it is off by default

A relay would otherwise connect to addresses that its operator never listed, and every relay below a node would spread over validators, which accept 1,024
connections each. The documented rule that a relay without a live upstream is unready would also change silently. Turn it on in the tier that follows validators.

The relay collects URLs in every epoch, before it needs one: once its last upstream has left, it can learn nothing more. For the same reason it stores them.
