# OA8: a read-only backup served a redacted item

A known limit of release 0.4, reproduced by a model that tested retention.

**Symptom.** Twelve validators with `f` = 1 returned to a backup from before a redaction. One object store was current. The others served the item.

**Cause.** A read-only validator obeyed only its own anchor, or more than `f` peers, so that `f` liars could not hide evidence from an audit. That preferred availability to a promise of confidentiality. It also began to serve as soon as its own anchor was read, before any peer had answered.

**Fix.** The API withholds evidence, ballots and rationales that any peer's anchor redacts, with an `unavailable` that names the cause. The validator waits up to 2.5 s for its peers' anchors before it serves. `archive.ignore_unconfirmed_redactions` restores the old rule, for a backup in which a peer lies.

Lowering the threshold of the existing mechanism would have been one line, and dangerous: adopted redactions are written to the data directory, and a longer list outranks the ledger's. One liar could have changed what a restored validator withholds and archives for good. So the unconfirmed ones stay in memory, and only the API reads them. Validators still serve each other the shards of such an entry.

**Test.** `TestBackupWithholdsWhatOnePeerRedactsWithoutStoringIt`, with the setting as its twin.

**Cost.** One lying peer can hide evidence of a backup until the operator sets the option. A start takes up to 2.5 s longer while a peer is absent.
