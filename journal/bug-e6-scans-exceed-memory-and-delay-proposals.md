# E6: scans at the ingress exceeded the memory budget and delayed other clients

- Found by a model that tested the fix of P11, which added the scan to the ingress.
- Symptom: two nested xz items of 5 KB took a validator with `memory_bytes` of 512 MiB to 788 MiB. Small proposals waited 7 s behind two large scans, or behind one client's backlog of short scans.
- Causes: each level of nesting held a dictionary, a buffer of twice the segment size and several decoded copies. One client could occupy all slots for short scans, and all other scans shared two slots.
- Fix: decoders run sequentially with fewer copies, a third nested stream of 16 MiB is refused, and each long scan needs 512 MiB of the budget. Scans of a few seconds have their own queue. A client holds at most half of the slots for short and medium scans. The same cases took 257 MiB, 3.8 s and 0.7 s, one run each on a busy machine.
- Tests: `TestThreeNestedLargeStreamsAreRefused`, `TestScanOfAStreamMakesFewCopies`, `TestMemoryBudgetLimitsLongScans`, `TestScanDoesNotWaitForLongerScansOrAnotherClientsBacklog`.
- Cost: a long scan repeats up to 5 s of work. With a budget below 1 GiB, one runs at a time, so it can wait 2 minutes for each other client's. The memory is bounded by these limits, not counted per allocation.
