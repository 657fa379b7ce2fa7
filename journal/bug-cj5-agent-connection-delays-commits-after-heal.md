# CJ5: after a partition, commits waited for the connections to the agents

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After a partition of 60 s that also separated validators from their agents, commits resumed after up to 53 s.

**Cause.** All calls share one HTTP/2 connection, and waited for the backoff of its retransmissions. It has no pings, because gRPC servers limit those.

**Fix.** TCP keepalives and `TCP_USER_TIMEOUT` close it after 5 s without an acknowledgement. The connections to peers and to the API already detect silence.

With that alone, the pending proposals escalated: the timeout of a dial or a write counted as the agent's giving up on the case, so the call was not repeated. It is now a failure of the connection.

**Not covered.** Other systems than Linux get only the keepalives.

**Tests.** `TestPartitionClosesTheConnectionToAnAgent`, `TestDialTimeoutIsAnOutage`.

**Cost.** One keepalive a second on an idle connection. A partition of 5 s, or a receive window that stays closed for that long, repeats the calls in progress.
