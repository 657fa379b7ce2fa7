# N3: reinstalled founders began a second history

Found by a model that tested membership changes.

**Symptom.** A log grew from 4 to 10 validators. Three founders were reinstalled from genesis and their keys, certified another entry at index 0, and the gate passed it.

**Cause.** An empty disk starts in epoch 1, and recovery needed only a quorum of that epoch. After growth, that quorum is within `t`. Backups from an earlier epoch do the same, as do two reinstalled founders with one that missed the changes.

**Fix.** Recovery counts *witnesses*: validators that have a local watermark, and whose certificates reach it. Each signer of an epoch's proof has first recorded that height, so it is a witness in the old epoch only if it has the epoch's last block.
A validator signs only with a quorum of witnesses, or with `N - quorum + f + 1` once all but `f` have answered. Either set has an honest signer of any proof. The first version waited for all, which [gave one validator a veto](bug-c1x-silent-validator-vetoes-reinstalled-hosts.md).

A cut-off, reinstalled committee is in exactly the state of a new one, so only an operator can tell them apart. `init` and `keygen` write [a marker](bug-member-prepare-repeats-first-start.md), which the first start replaces with a watermark.
Clusters that have already grown have watermarks and no markers, so the upgrade protects them. Current validators also deliver the epochs to a reinstalled one.

**Rejected.**

- Creating the log once all founders answer. It gives one a veto, and all four founders of 13 validators are within `t`.
- A command-line flag. It would stay in the service's unit.
- Applying the rule only to validators without a watermark. In the simulator, the lagging founder then served its old state.
- Requiring all validators for data of version 1, which has no watermark. The upgrade with one validator down stopped.

**What holds.** Let an epoch have ended, and let at most its own `f` members lie. Every set of `N - quorum + f + 1` members has an honest signer of the end.
That signer is no witness until it has the last block, and its reply then carries that block's certificate. So no number of reinstalled or restored hosts continues the epoch, whichever commands are repeated on them.

**No fix exists for the rest.** In each row, the cut-off validators have the same files and receive the same messages as in a run in which they must sign. No rule can separate the two runs.

| The run that forks | The run that must continue |
|---|---|
| Founders are restored from images that predate their first start, with its marker | Their first start |
| Members are restored from backups of version 1, or of version 2 without an entry, and have lost both watermarks | The upgrade of that data, for which those releases wrote no watermark |
| More members lie than the earlier committee's `f`, and report its old state to reinstalled members | No change happened, those members are honest, and the reinstalled ones must catch up from them |

In the last row, a quorum of the earlier keys needs no honest validator at all: it signs a receipt that a client with only genesis must accept. Each case also needs a partition from the current committee, or a lost race with its delivery.
Operators exclude all three by rotating the earlier members' keys after a growth and destroying the old ones.

**Tests.** `TestReinstalledFoundersSignNoSecondHistory`, `TestReinstalledValidatorsRejoinThroughWitnesses` and `TestBackupAndRestore`.
`TestFalseWitnessesDoNotContinueAnEndedEpoch` and `TestBackupOfAnEarlierVersionIsNoFirstStart` show the three rows, as expected failures.

**Cost.** A cluster that loses most of its watermark directories, as in a move without them, waits for an operator. Reinstalled plus stopped validators beyond `t` wait until at most `f` are stopped.
The first start of a log waits 3.5 s for an absent founder. One new field in a peer message.
