# MJ4: a validator that had the entry vouched for a dropped chain

Found by a model that tested the fix of [ME2](bug-me1-me2-restore-drops-empty-blocks.md). Two validators lacked their watermarks in the second restore too. The log forked beside a running validator that had the entry.

- **Cause.** Recovery compared the highest certificate only with the replica's own watermark. It counted a witness, but discarded its certificate, which had more entries and an earlier view.
  A running witness also adopted the dropped chain's certificate, and then vouched for it.
- **Fix.** Each replica keeps the certified checkpoint with the most entries, also from replies with earlier views. While its highest certificate contradicts that, it neither recovers nor vouches.
- **Safety.** The change only withholds. In one history, a certificate with a later view extends the checkpoint's finalized block, so it is higher, and no checkpoint has fewer entries than a lower one.
  A contradiction thus takes two verified certificates of different histories, which liars cannot make.
- **Tests.** `TestWitnessWithAnEntryPreventsRecoveryOnADroppedChain`, `TestRunningReplicaDoesNotVouchForADroppedChain` and `TestBackupOfRepeatedTermsIsRefusedBesideAValidatorWithTheEntry`.
- **Cost.** One more verification for a reply with an earlier view and more entries. The limits of ME2 remain.
