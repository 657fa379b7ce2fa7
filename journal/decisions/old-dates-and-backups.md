# Wrong dates, old data and backups

Eight known issues had the verdict "no fix", "tried and failed" or "not reached". Each is now a fix, a refusal or a limit. None of the changes is on the path of a commit.

## Fixes

- **Postdated entries could not be resolved or labelled ([P9](../bugs/ledger.md#p9-future-dates-after-a-correction)).** The plan was to bind the entry's hash. That needs no new field: the action's receipt already proves the entry.
  I first took the comparison of dates for redundant. It is not: the ledger forgot a resolution 90 days after the resolution, and an entry dated a year ahead could then be resolved again.
  Version 4 drops the comparison, and keeps the resolution until 90 days after the later of the two dates.
  I also added such a date for the key of a harmful label, and removed it when its mutant survived: the window is pruned in order, so the key is kept anyway.
- **A search counted as complete ([LC2](../bugs/ledger.md#lc2-search-misses-deleted-future-dated-entries)).** A correction before version 3 recorded no date, so a search over deleted entries from before one now always counts as incomplete.
  The earlier entry called that worse than the bug. It costs such logs a start index, and replaces a wrong answer.
- **Unreadable backups ([AJ2](../bugs/archive.md#aj2-normal-start-makes-backup-unreadable), [AK1](../bugs/archive.md#ak1-replaced-host-makes-backup-unreadable)).** A read-only node starts in the epoch of its snapshot, and a retired key counts as departed.
  The unit test passed with that alone, but four real processes did not: the normal start had also stored a consensus state of the later epoch. A read-only replica, which never writes that state, now ignores it.
  A read-only start after the first epoch reads and restores its snapshot twice.
- **`audit` failed just after a deletion ([N14](../bugs/archive.md#n14-retention-leaves-incomplete-entries)).** No value of `first_retained_index` stays true while a reader uses it, so the audit asks again after a failed read.
  It can lose one timeout that way. Other reads fail and can be repeated.

## Refusals

- **[N17](../bugs/archive.md#n17-objects-not-rebuilt-from-disks).** A rebuild that finds no sealing times with the sealed root stores nothing and logs why. It needs data of version 2 with fewer than `t+1` objects, and clocks that were set back by over a day.
  This is no limit: a search over each millisecond between the correction and the seal would find the value, at 3.6 million replays per hour of that period, times thousands of start values. It was not built.
  It was later not needed: the replay had anchored the steady clock only at the parent, after the correction, where every limit fits. The sealed record before the children, or genesis, gives the clock before the correction, and so the exact limit.
  That costs a second replay, only after the first has failed, and 45 lines.
  If retention has deleted that segment, the search now runs after all, so no refusal remains. All limits follow from one unknown, the steady clock at the first child, and the parent's record bounds it by the replay's duration.
  The likeliest start value comes first: the test's sealing times are candidate 3,320 of 9.7 million. The search runs in jobs of 256 candidates, and begins again after a restart.
- **A redaction after a backup ([OA8](../bugs/archive.md#oa5-oa8-backup-ignores-later-anchor)).** `audit` lists the entry as a failure and names the redaction. Without the redaction's entry, a refusal by validators that hide evidence looks the same.

## Limits

- **The offline gate (P9).** A jump of all clocks by a day and an outage of a day give the same receipt, and after the outage the gate must pass at that date.
- **A backup with too few later anchors (OA8).** It is the same as the backup of a log without the redaction, beside `f` liars that invent one. That backup must be served.
- **`recover` on stores of version 2 ([OE2](../bugs/archive.md#oe2-recover-of-version-2-reports-expired-entries)).** After the last seal's deletion, they are the same as after the loss of those segments under a legal hold that was not yet sealed. That loss must be reported.
- **`t+1` stores after a change of size ([R3](../bugs/archive.md#r3-repeated-shards-after-growth)).** Two stores with the same shard hold half of the data, so no protocol restores it from them. The promise of any `t` lost stores holds throughout.
  Delaying the change until the supplements exist would keep the stronger one, but for 12 days per TB.
