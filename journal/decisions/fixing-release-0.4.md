# Lessons from fixing the bugs of release 0.4

Several models fixed the bugs by cause, each in its own packages. A model that had not written a fix then tried to break it on real processes, and judged each existing test that the fix had changed.

## Pinning release 0.4

Saved clusters with both stops hold archived entries, an applied, a failed and an open claim, a restriction, an observed domain and pending proposals. The ledger's own tests gave 225 recorded histories of at most 48 KiB.
The 207 that replay on 0.4 itself are kept. Raising the version changed every block's hash, which alone failed [one test of the simulator](../bugs/l39-goodput-without-margin.md).

## What the second models found

Every group of fixes gave finds, and nearly every group had a regression. The repairs of those regressions had further ones. The patterns were:

| Pattern | Example |
|---|---|
| A fix that keeps data fills the disk, and one that bounds the disk pins data | L3 gave V5-162, and V5-113 gave V5-194 |
| A classifier that is widened for one case captures its neighbor, and narrowing it opens the first again | V5-35 gave V5-158, whose repair gave V5-195. L12 and V5-167 did the same |
| A stricter rule turns a tolerated failure into a final one | V5-19 gave V5-163 and V5-164, whose repair gave V5-196 |
| An old client reads an absent field as success | V5-190 |
| A rule for new data is applied to stored data | V5-160, V5-168, V5-192 |
| A controller takes every delay for the one cause that it was built for | V5-114's pacing throttled distance, lost pushes and partitions |
| A wider decoder finds structure in harmless data | V5-85 refused a series of threes, because `33` is hex for `3` |
| A recovery trusts a file by its name | V5-7's first fix took an operator's copy `log.1` for the log |
| A precise rule replaces a coarse one, and compares names in its own way | V4-36 missed Unicode forms. V5-200 went through three patterns, each with other gaps |
| A way out of a stall deletes data on the strength of an earlier check | The first two fixes of a full disk lost entries (V5-380, V5-381), and were removed |
| A check has a second, cheaper path for emergencies | V5-430's reads from peers accepted objects that were known to be corrupt (V5-432) |
| A refusal that is relaxed for a valid setup also passes its misspelling | V5-485 |
| A wait that protects data has no bound, and its bound has no exception | P1 gave V5-370, whose repair gave V5-412 |

The authors' own scripts and controls passed in each of these cases. So a fix that no second model has attacked should count as untested.

## Tests

- The first fix of L24 loosened five tests, because its higher minimums cost judge calls and goodput. The check found that, and the old limits are back as expected failures (V5-172, V5-173).
- The digests of the shipped policies seed the simulator's measured profiles. Each edit of a policy therefore moved some lineage's minimum between 2 and 3, and broke a test that assumed one of them.
- A later edit of the deletion policy failed two more simulator tests. One showed a real fault (V5-230). The other had passed by chance (V5-274). Edit policies once, early, and run the whole simulator next.
- The mutant "a snapshot keeps the queued rationales" then survived its simulator test on seeds 0 and 5 of 8. A test of the store, which has no schedule, now detects it.
- A fix that escalates more lets the scripts of other bugs pass without reaching their trigger. `preflight` on a small disk does the same. Their tests in Go assert the specific cause.
- A script that accepts any error can pass for the wrong reason. One did, while the command under test [failed before it began](../bugs/v5-24-drift-tests-that-cannot-fail.md).
- Five tests failed and two mutants survived only when everything ran on the merged code. One mutant patched a guard that had moved, and the test of the other used a resource type that is no longer exempt.
- After its dispersal was shortened for V5-370, the simulator test of a redaction no longer detected the mutant "the key of a rationale depends on its evidence". Its two proposals had come to [share a digest](../bugs/v5-462-redaction-test-without-a-control.md), so its search failed with every key. A test that expects a failure needs a control.
- The test of file faults failed once it sealed a segment, because it looked for a sealed entry's shard only in the hot window. It now also accepts the shard in the validator's own object store, read with only one other store.

## Adapted scripts

Some right fixes refuse the setup of a reproduction script, such as a standing approval without identities. [One patch](../measurements/reproductions-0.5.patch) has all differences from the scripts as they were written for release 0.4, and a few scripts of later bugs.
