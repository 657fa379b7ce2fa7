# V4-1: a small hot window paused admission for four evidence timeouts

Found by a model that tested overload.

**Symptom.** If the window held less than about 60 s of writes, it filled with archived data, and admission paused for up to 40 s.

**Cause.** A closed partition was settled only after four evidence timeouts, because a ballot in flight may acknowledge a shard that the ledger does not list yet.

**Fix.** The settler remembers each shard from that period that no finalized entry or rationale bundle names. Once a quarter of the window is pinned, it copies those forward and settles at once. So each such shard still stays for four timeouts.
It also copies the shards of all records of the evidence service, because the decision of another attempt with the same bundle removes their root from that list.

**What failed.** Starting at half of the window settled four partitions together, and the window filled before their seal. Counting the copies as recent appends made them grow with each settlement.

**Test.** `TestWindowBelowFourEvidenceTimeoutsKeepsAdmittingAndKeepsUnorderedShards`, whose window holds 12 s of writes.

**Cost.** One map entry per undecided shard, and the copies.

**Remains.** Data can go only after a seal and a snapshot, and early seals are 2 s apart. A window that holds 3 s of writes still fills (`TestWindowBelowSixEvidenceTimeoutsKeepsAdmitting`, expected to fail). A bounded disk must refuse what exceeds its rate of eviction.

**Changed tests.** The load of `TestFullWindowEndsTheOpenSegment` no longer fills the window, so that test now stops the object stores until it is full. It still fails without early seals.
The new schedule also left `TestSignedRationalesSurviveCrashesOfTheirAuthor` with no vote before any of its six crashes. It now adds later crashes in that case.

**Review of those tests,** by a model that did not write the changes. The first is as strict: its timeout is unchanged, and it fails if no ballot requests a seal.
The second stopped at its first checked vote, and so checked only one on seed 0. It now always runs 12 crashes, which check 9 to 21 votes on seeds 0 to 7, and passes.

**A failed attempt at the remainder.** The interval between early seals was lowered from 2 s to 0.5 s, and then to 0. The window that holds 3 s of writes filled in both cases, so that interval is not the only cause.
The other delays before an eviction were not measured. The change would also need a rule of protocol version 5, and was not kept.

**Retest with version 6.** Unchanged: the window of 2 MiB that holds 3 s of writes still fills.
