# V5-463: a partial partition during a backlog escalates valid proposals

Found by a model that tested the fix of [V5-412](v5-412-backlog-omits-rationales.md), which caused it.

**Symptom.** 24 validators with `f` = 2 had a backlog. One member of a lineage was stopped, and the other two lost their links to half of the validators. One to three proposals escalated at the start of the partition, in 7 of 7 runs, and none before that fix.

**Cause.** A vote waits for its rationale while the ledger extends the deadline, unless no commit is possible without that one vote. Here two votes were needed together. Both waited, and the others' votes ended the backlog.

**Why the fix of V5-412 stayed in release 0.5.** That bug lost most rationales in a plain backlog, and they cannot be replaced. This one needs three faults at once, and its proposals can be approved or submitted again.
No repair was built. The file of V5-412 has the options; the sound one changes the ledger's results.

**Fix.** From protocol version 6 on, a vote is ordered before its text is durable, so the ledger sees it. Deferred votes extend the deadline, and their authors repeat them with inline texts after 2 s.
[Ordering the batches](../decisions/ordered-rationale-batches.md) did not suffice by itself: the test still escalated until the ledger had that extension.

**Test.** `TestStalledDispersalOfTwoNeededValidatorsEscalatesNoProposalInABacklog` requires the commit, with every text. It passed with the seeds 0 to 3.
