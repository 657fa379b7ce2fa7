# N25: large proposals got a lineage behind a slow link waived

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** With 36 proposals of 1 MB and inbound links of 5 Mbit/s, probes waited in the link's queue for longer than their timeout of 0.8 s.

**Cause.** The timeout ignored the evidence that shares the link.

**Fix.** A connected peer also gets the time that the recently proposed evidence takes at 1 Mbit/s, at most 6 s. A queue longer than that still looks like an outage.

Unsolicited answers every 400 ms were tried first. They passed the new test, but cost a message between each pair of validators, and a lineage that could send but not receive kept itself alive by its own members' messages.

**Test.** `TestOnlyADeadInboundLinkIsAnOutage`.

**Cost.** Above 1 Mbit/s of evidence, a lineage that goes silent with open connections is reported up to 6 s later.

**No complete fix with `continue_in_outage`.** A dead link must be waived after some time, and until then a longer queue delivers the same: nothing. Any timeout is thus exceeded by a slow enough link.
`TestLineageWithALongInboundQueueIsNotWaived` shows what remains, as an expected failure.
