# V5-27: A shadow judge gets an item after its redaction

**Found** by a model that tested calibration. With an agent's `max_concurrency` below that of `[shadow]`, three candidates received an item 13 s after `redact` had returned.

**Cause.** The validator checked the redactions when it restored the case. The case then waited in the router's queue for a slot, and a failover or a resumed call could send it later still.

**Fix.** The check has moved to the only place that sends a case. `Router.JudgeIfPermitted` runs it before each request, with the read barrier, once the call has its slot.

**Rejected.** Limiting the shadow judge's calls to the agent's slots would have removed only this one wait.

**Tests.** `TestDeliveryIsCheckedAfterTheWaitForASlot` fails if the check precedes the queue. `TestRedactionPreventsTheRepetitionOfARequest` covers a repeated request. On real processes, no request follows the redaction.

**Cost.** A call holds its slot during the read barrier, and a repeated request needs another barrier. Not measured.
