# CA12: `record` timed out with `t` API ports unreachable

Found by a model that tested the clients. With the packets to 21 of 64 validators dropped, 5 to 13% of the commands exceeded 20 s.

**Cause.** The parallel operations of a quorum read each tried the same unreachable endpoints, waited 8 s after three of them, and could end at the same validator. Every later read began with those endpoints again.

**Fix.** The operations avoid each other's endpoints, and a request without a connection does not count toward the limit of three. A failed endpoint leaves the preferred set until it answers again.

**Test.** `TestUnreachableEndpointsDelayOnlyTheFirstQuorumRead`.

**Cost.** While no handshake completes, each operation begins another one every hedge delay.
