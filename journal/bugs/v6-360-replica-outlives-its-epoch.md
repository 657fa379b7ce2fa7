# V6-360: a validator with agents kept the replica of every ended epoch in memory

Found by a model after a run on 64 machines; see [the cost of agent calls](../decisions/cost-of-agent-calls.md).

**Symptom.** With `planned-change` at 2,000/s, the cluster did not recover from the change. The credits fell from about 19,000 to 13,000 undecided proposals, which is what the load needs without any backlog.

**Cause.** Two paths led to the previous replica, and so to its ledgers, evidence and store:

- The process kept each epoch's router in a list, to close it at its exit. The router's `ReadReferenceCase` refers to the node, whose version monitor referred to the last transport and its handler. That never ended.
- A judge call that outlasts the epoch holds its case, whose `LoadBundle` referred to the evidence service, and through an element of the spool's list to all records. That lasted until the slowest call ended.

**Fix.** A node drops the monitor with its session, a closed router is forgotten, and a held bundle refers to no other record.

**Tests.** `TestReplicaOfAnEndedEpochIsUnreachable` and `TestDetachedBundleKeepsNoServiceReachable`. Each fails without its fix.
