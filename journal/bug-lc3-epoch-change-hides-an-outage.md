# LC3: an epoch change hid an outage for good

Suspected by a model that saw `active` in `status` during an outage, and reproduced on 15 processes.

**Symptom.** While a lineage's agents answered `INTERNAL`, a parameter change logged the end of the outage. Every domain then stayed `active`.

**Cause.** Such an error counts only if the judge has [assessed the probe before](bug-n82-busy-cluster-failing-agents.md), and validators forgot that with each epoch.

**Fix.** The process remembers it by judge version, and probes at the start of the epoch.

**Test.** `TestJudgeWithCaseErrorsStillFailsInTheNextEpoch` covers the detector, but not its handover between epochs.

**Cost.** None.

**What remains.** A new committee starts without reports, so the outage still ends, and is logged again once it is detected. A restart forgets the assessment, which is N82.
