# FE2: the data of an abandoned upgrade passes a later watermark of d22e779

Open. Found by a model that tested the fix of [MK1](bug-mk1-retried-upgrade-ignores-later-watermark.md), of which it is the remainder. This release ran idle for 40 s. Operators returned to d22e779 and its data, which committed 3 entries.
They then started this release on the data of the first attempt, and another proposal committed at index 1.

- **Cause.** `raiseToOwnerlessRecord` raises only the height of a record with votes, so the validator remains a witness. The abandoned chain's empty blocks, about one per second, exceed that height.
- **Tried.** A raise on data of version 3 always made the record a lower bound, even if it had votes. Each script ran once, on 4 validator processes:

  | Script | Result |
  |---|---|
  | FE2 | No fork. All four stayed unready at height 51 with watermark 23, and `status` named `first-start` as the remedy for current data |
  | FE2 without the idle time | All four exited with `refusing to begin a second history` |
  | FE1, with restored and with intact object stores | Fork, as before |
  | FE3 | Current data refused, as before |
  | FE4 and MJ3 | Stall, as before |
  | MK1, both modes | Backup refused, as before |

- **Why it was not kept.** A lower bound has no votes, so the raise erased the recorded ones, and the case `own votes` of `TestRetriedUpgradeCoversLaterRecordsOfTheEarlierRelease` failed. Recovery checks those votes to prevent other forks; no script showed one.
  A fix needs a new form of record that keeps the votes and is no witness. That was not tried: earlier changes of this code caused forks, and no independent test could follow.
- **Avoidance.** Never start d22e779 again once this release has signed, even empty blocks. If it has run, never start the data of the abandoned upgrade.
- **Test.** `TestDataOfAnAbandonedUpgradeIsNoWitness`, an expected failure. The attempt passed it.
- **Cost.** None.
