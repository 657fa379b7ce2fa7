# V4-60: a proven second history kept committing

A model that tested release 0.4 found it.

## How it showed

Three of four machines were restored from images, and each history changed the epoch. After the first history returned, the others logged an error, but `status` and `submit` exited with 0.

## Cause

A proof of a fork only made a validator unready until its next checkpoint, so a working second history cleared it at once. The status had no other field for it. A holder that exited told its peers at most its opinion, which counts only from `f+1` validators.

## First fix: report it

- A validator keeps the first proof in the file `second-history`, and reports it in a new field of the status. `status` exits with 1 once more than `f` report one, and warns before.
- A validator that finds a fork broadcasts its certificate. Each receiver compares the checkpoint with its own log and verifies the signatures, so one holder convinces all. Only conflicting entries count, not dropped empty blocks.

The second history still committed. The keys of a retired committee can sign a conflicting epoch proof or certificate, so stopping at every proof would let them stop a healthy log for good.

## Second fix: stop

The first idea was to stop only at a certificate of the current epoch. That misses the reported case, whose proof is signed by the previous epoch, with unchanged keys. So the rule counts keys:
a conflicting certificate of any epoch is a `ForkProof` if more than `f` of its signers' keys are in the current committee. One of them is then honest.

- A validator with a `ForkProof` admits no proposal, claim or action, and checks no attempt, so a lying ingress gets no proposal decided either.
- It stores the certificate, and announces it twice a second. Otherwise a validator that was down while the holder ran would admit again.
- It still orders blocks. Exiting was rejected, because `audit` needs a read barrier, and `status` a running process.

## What stays

A proof with at most `f` current signers is only reported: it cannot be told from a forgery. A holder whose hashes the peers have deleted proves nothing to them; it stays unready, and `status` shows that cause.
Proposals that were checked before the proof are still decided. A lying ingress can still order a claim or a signed action, which need no check.

## Tests

`TestValidatorWithAProofOfASecondHistoryAdmitsNothing`, `TestSecondEpochEndStopsAdmissionOnlyWithMoreThanFCurrentKeys` (with the twin under retired keys) and `TestCertificateOfAForkProofOutlastsARestart`.
For the report: `TestOneHolderProvesTheForkToAllOtherValidators`, `TestFirstProofOfAForkOutlastsARestartUntilItsFileIsDeleted`, `TestSecondHistoryIsAProblemOnceMoreThanFValidatorsReportIt` and the twin `TestForgedOrOwnCertificateProvesNoFork`.
The script is `operations/second-history-keeps-committing`.

## Cost

The peer protocol gains `fork_certificate`, the status `second_history`, and the data directory `second-history-certificate`.
To continue a forked log, operators must stop all validators at once, since any running one passes the certificate on. Whoever has kept it can stop that log again until the signers' keys are rotated.
