# V4-60: `status` passed although a second history was proved

A model that tested release 0.4 found it.

## How it showed

Three of four machines were restored from images, and each history changed the epoch. After the first history returned, the others logged an error, but `status` and `submit` exited with 0.

## Cause

A proof of a fork only made a validator unready until its next checkpoint, so a working second history cleared it at once. The status had no other field for it. A holder that exited told its peers at most its opinion, which counts only from `f+1` validators.

## Fix

- A validator keeps the first proof in the file `second-history`, and reports it in a new field of the status. `status` exits with 1 once more than `f` report one, and warns before.
- A validator that finds a fork broadcasts its certificate. Each receiver compares the checkpoint with its own log and verifies the signatures, so one holder convinces all. Only conflicting entries count, not dropped empty blocks.

## What stays

The second history keeps committing until operators stop it. The keys of a retired committee can sign a conflicting epoch proof or certificate, so a proof that stopped admission would let them stop a healthy log for good.
`TestValidatorWithAProofOfASecondHistoryAdmitsNothing` is expected to fail. A proof under the *current* committee's keys could stop admission safely, but that is not built.
A holder whose hashes the peers have deleted proves nothing to them. It stays unready, and `status` shows that cause for it.

## Tests

`TestOneHolderProvesTheForkToAllOtherValidators` (with `f` = 1), `TestFirstProofOfAForkOutlastsARestartUntilItsFileIsDeleted` and `TestSecondHistoryIsAProblemOnceMoreThanFValidatorsReportIt`. `TestForgedOrOwnCertificateProvesNoFork` is the twin.
`operations/second-history-keeps-committing` passes, with and without its trigger.

## Cost

The peer protocol gains `fork_certificate`, and the status `second_history`.
