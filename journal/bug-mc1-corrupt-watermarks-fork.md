# MC1: restored validators with corrupt watermarks forked the log

Found by a model that tested the fix of [MB1](bug-mb1-corrupt-watermark-blocks-restarted-quorum.md). Two of six validators missed an entry. Two of its signers were restored from a backup, with corrupt watermarks. The four decided its index again.

**Invariant.** An honest validator recovers only with every entry and end of an epoch that it has signed. Any two quorums share an honest validator, so no second history can then begin.
Either its own watermark covers them, or it has the certificates of another signer for which the invariant holds. Only `N - quorum + f + 1` peers certainly include one.

**Cause.** A validator with a corrupt watermark and an intact `watermark.epoch` trusted `t + 1` recovered peers. The fix of MB1 let lagging validators recover after a restart, and so exposed that.

**Fix.** It waits for `N - quorum + f + 1` recovered peers.

**Rejected.** Undoing the fix of MB1: lagging validators that never restarted count as recovered too. Limiting the count to `quorum - 1`: the exhaustive test then violates the invariant with `t` liars.

**Test.** `TestNoSignerRecoversWithoutItsCheckpoint` runs recovery for 2 to 7 validators, each `f` and number of liars, and each combination of absent, lagging and restored validators with missing, corrupt and intact records.
It leaves out signers whose record is itself old (P2) or wrongly assumed (N3).

**Cost.** If `N - quorum + f + 1` is a whole quorum, as with 4 validators and `f` = 1, a validator with a corrupt watermark waits until a quorum of the others runs.
That reopens C2x and MB1 for those committees. No safe fix exists: with one of four silent, the other two may be a liar and a validator that missed the entry.
`TestSilentValidatorOfFourDoesNotBlockACorruptWatermark` and one case of `TestCorruptWatermarkDoesNotBlockARestartedQuorum` are now expected failures.
