# CJ5: after a partition, commits waited for the connections to the agents

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After a partition of 60 s that also separated validators from their agents, commits resumed after up to 53 s.

**Cause.** All calls share one HTTP/2 connection, and waited for the backoff of its retransmissions. It has no pings, because gRPC servers limit those.

**Partial fix.** `TCP_RTO_MAX_MS` caps the validator's backoff at 2 s. An agent that uses `remote.Server` closes a silent connection itself, so the next retransmission is answered with a reset.
Commits resumed 4 s after the same partition. The timeout of a dial or a write is now a failure of the connection, so the call is repeated.

**What failed.** Closing the connection after 5 s without an acknowledgement caused [RA2](bug-ra2-short-partition-discards-judge-calls.md), and was undone.

**Not covered.** Only Linux from 6.15 on has the option, and it does not limit the backoff of an agent that keeps the connection. Five failed calls open the circuit breaker, which adds one judge time.
Moving only new calls to a new connection was not tried: their failed dials would open that breaker too.

**Tests.** `TestDialerLimitsTheRetransmissionTimeout`, `TestDialTimeoutIsAnOutage`, and the expected failure `TestNewCallAvoidsAStalledConnection`.

**Cost.** One retransmission every 2 s for each connection in a partition. The cap causes [CM3](bug-cm3-missing-route-discards-judge-calls.md).
