# N68: canceled evidence reads stopped commits

Found by a model that stressed the cluster. Reads of a large sealed bundle with a timeout of 100 ms delayed a commit by 107 s, and took four times the memory budget.
A canceled request released its lease while its retrieval went on, and archived bundles were unpacked in the disk pool, which commits need.

**Fix.** A retrieval takes one of its client's 16 slots, and keeps that and its lease until it ends. Waiting for a slot can be canceled.
Archived bundles are unpacked in the evidence service's queue, which is bounded in memory.

**Test.** `TestCanceledRetrievalsStillCountAgainstTheirClient`.

**Cost.** One client retrieves at most 16 bundles at a time from each validator.

A later test found by reading that canceled `Search`, `ReadLog` and `ListEscalations` calls also released their slots before their archive jobs ended. They now wait (`TestCanceledScanWaitsForItsArchiveJobAndStartsNoOther`).

The same held for all other procedures. Now each archive job keeps one of 16 slots of its client and procedure until it ends, and every canceled read waits for its job. A canceled submission returns at once, because its search has a deadline. The tests are `TestCanceledLookupWaitsForItsArchiveJob` and `TestArchiveJobsOfCanceledSubmissionsCountAgainstTheirClient`.
