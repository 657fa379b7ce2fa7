# CJ11: after a partition, commits waited for the example agent's connection to its provider

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After a partition of 60 s, commits resumed after over 50 s.

**Cause** and **fix.** As in [CJ5](bug-cj5-agent-connection-delays-commits-after-heal.md), for a provider with HTTPS.

**Test.** `TestConnectionToAProviderLimitsRetransmissions`.

**Cost.** A request fails, and is repeated, if the provider keeps its receive window closed for 5 s.
