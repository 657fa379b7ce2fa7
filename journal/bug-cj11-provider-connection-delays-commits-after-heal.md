# CJ11: after a partition, commits waited for the example agent's connection to its provider

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After a partition of 60 s, commits resumed after over 50 s.

**Cause.** As in [CJ5](bug-cj5-agent-connection-delays-commits-after-heal.md), for a provider with HTTP/2.

**Open.** Closing the connection after 5 s without an acknowledgement ended the delay, but discarded the requests in progress and caused [CL7](bug-cl7-queued-request-aborted-after-five-seconds.md), so it was undone.
The agent caps its own backoff, but cannot cap the provider's: with a response in flight, commits still resumed after 51 s.

**Tests.** `TestConnectionToAProviderLimitsRetransmissions`, and the expected failure `TestNewRequestAvoidsAStalledConnection`.

**Cost.** As in CJ5.
