# Datagrams kept going to a member's former address

**Found by.** A model testing the transport.

**Symptom.** 100 s after a move, by host name or by roster, the peers sent 16 datagrams per second to the released
address, and none to the listed one.

**Cause.** The datagram address was chosen once per connection, from a lookup that could have expired.

**Fix.** Each Certification connection follows the peer's listed address and the lookups of its host name. A change
moves the session and keeps its nonces; closing and reopening it would reuse them. While a newly listed name does not
resolve, no datagram is sent.

**Test.** `datagrams_of_one_connection_follow_the_listed_address_and_its_host_name`. With real processes, no datagram
went to the former address, and all six paths were `udp`.

**Cost.** The host name of each connected peer is resolved every 80 s: five lookups per second with 400 names.
