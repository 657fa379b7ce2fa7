# N3: reinstalled founders began a second history

Found by a model that tested membership changes.

**Symptom.** A log grew from 4 to 10 validators. Three founders were reinstalled from genesis and their keys, certified another entry at index 0, and the gate passed it.

**Cause.** An empty disk starts in epoch 1, and recovery needed only a quorum of that epoch. After growth, that quorum is within `t`. Backups from an earlier epoch do the same, as do two reinstalled founders with one that missed the changes.

**Fix.** Recovery counts *witnesses*: validators that have a local watermark, and whose certificates reach it. Each signer of an epoch's proof has first recorded that height, so it is a witness in the old epoch only if it has the epoch's last block.
A validator signs only with a quorum of witnesses, or with `N - quorum + f + 1` once all but `f` have answered. Either set has an honest signer of any proof. The first version waited for all, which [gave one validator a veto](bug-c1x-silent-validator-vetoes-reinstalled-hosts.md).

A cut-off, reinstalled committee is in exactly the state of a new one, so only an operator can tell them apart. `init` and `member prepare` write a marker, which the first start replaces with a watermark.
Clusters that have already grown have watermarks and no markers, so the upgrade protects them. Current validators also deliver the epochs to a reinstalled one.

**Rejected.**

- Creating the log once all founders answer. It gives one a veto, and all four founders of 13 validators are within `t`.
- A command-line flag. It would stay in the service's unit.
- Applying the rule only to validators without a watermark. In the simulator, the lagging founder then served its old state.
- Requiring all validators for data of version 1, which has no watermark. The upgrade with one validator down stopped.

**What remains.** Each case also needs a partition from the current committee, or a lost race with its delivery.

- Operators restore the marker on `N - quorum + f + 1` members of an earlier committee, or restore on them backups of version 1, or of version 2 without any entry. Members that missed the epoch's end count toward that number.
- More liars than the earlier committee's own `f`. With a quorum of its keys they can sign anything for a client that knows only genesis, whatever honest validators do.

**Tests.** `TestReinstalledFoundersSignNoSecondHistory`, `TestReinstalledValidatorsRejoinThroughWitnesses` and `TestBackupAndRestore`.
`TestFalseWitnessesDoNotContinueAnEndedEpoch` and `TestBackupOfAnEarlierVersionIsNoFirstStart` show what remains, as expected failures.

**Cost.** A cluster that loses most of its watermark directories, as in a move without them, waits for an operator. Reinstalled plus stopped validators beyond `t` wait until at most `f` are stopped.
The first start of a log waits 3.5 s for an absent founder. One new field in a peer message.
