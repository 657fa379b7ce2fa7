# L9: A keyed retry was executed again after the eviction of its key

**Found by** a model that tested the gateway.

**Symptom.** A retry 12 s after an execution ran again, because an earlier refusal of the call was older than the idempotency window. An `unknown` call ran again after the execution window.

**Cause.** The gateway found a call's claims through the key of its first proposal, which validators evict by age.

**Fix.** The ledger keeps the call's [exclusive claim ID](v5-55-keyed-call-executed-twice.md). One without a result never expires, and can be closed at any age. A closed one stays until the table has 4,194,304 keys, and at least for the idempotency window.
The gateway no longer demands single-use evidence, which was its substitute for that.

**Tests.** `TestEvictedCallIsExecutedOnceWhateverItsEvidence`, `TestFullTableForgetsOnlyOldClosedKeys`.

**Cost.** A retry after an eviction still submits a proposal before it learns the state. A client with 1,048,576 open claims gets no more; no test reaches that limit.
