# U6 and V6-10 to V6-17: bugs of the page, the commands and the docs

Models found these on real processes, in release 0.5.

## U6: redacted evidence stayed on the page

**Symptom.** A resting pointer, selected text or "Pause" holds back a view's updates. An open entry then kept its excerpts and rationales after their redaction.

**Fix.** The response for an entry states that its evidence is redacted, and the page shows that update at once. The mark `redacted` would not suffice, because only an entry that the redaction lists has it.
The server now requests the evidence of every entry with votes, since their rationales are withheld too.

**Test.** `TestRedactionRemovesEvidenceFromAViewInUse`, in Chromium, with a listed and an unlisted entry.

**What remains.** A page that cannot reach its server learns of no redaction. It is marked as outdated.

## The others

| ID | State | Symptom | Fix |
|---|---|---|---|
| V6-10 | Closed | Without a quorum, `submit --collect` ended after 10 s with "no answer within 5m0s" | The shared fetch of the configuration has its own timeout, which a gateway needs. The commands now repeat it until theirs |
| V6-11 | Open | `governance waive` accepts a waiver without a warning while `status` says that none would suffice | |
| V6-12 | Closed | For votes that lack a new validator, the error advised `judge_unavailable`, which prevents a profile | It names `--quarantine` too |
| V6-13 | Open | A new profile can have no panels, and the command gives no warning or cause | |
| V6-14 | Closed | An encrypted key file gave a dump of ASN.1 structures | The error says that it is encrypted |
| V6-15 | Closed | The tests took over 17 GB of memory | The simulator's tests follow `GOMEMLIMIT`, the tests of storage and of the archive free their closed stores, and the README's command [bounds the concurrency](../decisions/structure.md#the-memory-of-the-tests) |
| V6-16 | Closed | The upgrade to 0.5 omitted that `declog attest` then needs `--single-use` | The step names it |
| V6-17 | Closed | The README said that every commit needs every lineage, but small clusters have minimums of 0 | It states the minimum |
