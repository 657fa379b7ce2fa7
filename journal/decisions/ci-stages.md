# Concurrent stages in CI, and the causes of flaky tests

A run of `.ci/run` took about 35 minutes on 32 cores, and one was refused for a flaky test. All new figures come from a machine
whose other cores were saturated, on four cores or at idle priority. Its wall times therefore say little, and CPU times are given.

## Where the time went

One run without the mutants used 236 CPU-minutes in 37 minutes, so the cores were idle for 80% of the time. The limit was about 8 minutes, and the mutants add to it.

| Part | Minutes | It waited for |
|---|---|---|
| `internal/lab/sim` | 23 | 86 top-level tests without `t.Parallel`. Their subtests were parallel, but only among themselves |
| `integration` | 18 | One lock for the addresses that the saved clusters have signed, and no parallel test except those of the gateway |
| `cmd/declog` | 14 | 20 serial top-level tests |
| Race detector | 10 | All of the above, and `-p 2` |
| Mutants | 9 to 15 | The race detector, and `-parallel 8` |

Afterwards the simulator took 76 CPU-minutes, `cmd/declog` 41, and 167 of about 290 mutants 105. All stages together should need about 400, or 13 minutes on 32 cores after the installation of the tools.
That estimate was too low. The first whole run took 24.7 minutes, on a host that withheld about a fifth of the CPU time: the mutants ended after 19, and the simulator had got only a third of its CPU time by then.
It now runs at nice 19, above the mutants' compilers. The mutants are now the largest part, because each compiles every package that depends on its patch.

## Choices

- **Priorities instead of an order.** The simulator, the linters and the compiler have no timeouts, so they run at a low priority beside the clusters. A mutant's test runs at idle priority only if it is in the simulator:
  a starved test with a timeout would fail with another message, and the mutant would count as surviving.
- **A network namespace for each test of a saved cluster.** Other addresses in `node.toml` would need no privilege, but would bypass the signed addresses that the tests are to cover. `go test` without root still uses the lock.
- **A memory limit for the simulator.** A run with 64 validators has 0.7 GB of live data, three quarters of it files in memory and their synced copies. A GC percentage of 400 multiplied that by five, for 32 runs: 44 GB.
  `TestMain` now sets a limit of 5 GiB unless `GOMEMLIMIT` has one, and derives `-parallel` from it. They then took 5.3 GB. The tests of `storage`, which were reported at 14 GB, took 1.3 GB without any change.
- **A build cache for each mutant,** made of hard links to one warm cache. A mutant writes up to 130 MB that nothing reads again. Beside the clusters, those writes would compete with their syncs.
- **Calibration votes are reused within a process.** Each test cluster judged the same cases on all cores, beside the clusters that were running.

**A mistake.** `t.Parallel` in every test of `cmd/declog` started about 60 clusters at once. `testscript` makes each script a parallel subtest, which waits behind all other tests while its parent's cluster runs.
One such subtest began after 9 minutes, when the validators' leases had ended. Scripts with a cluster of their own now run in their parent.

## The simulator's 70 CPU-minutes

We expected one checker or one new cost of the product, and found a flat profile. Of the first 46 CPU-minutes, reading every rationale took 10%, the calibration of committees of 64 took 5%, and no other part more than 4%.
Two thirds of the first are in `TestBacklogKeepsTheDiskWithinTheHotWindow`. `FindRationaleBundle` searches backward through each segment that was sealed while a proposal was pending,
and the cache of 32 headers misses every time once there are more. That takes tiny segments and judges that need a minute, so it was left as it is.

## Causes of failures

| Failure | First guess | Cause | Fix |
|---|---|---|---|
| `no block was finalized for 2.05s` in `server/api`, under the race detector | A pause of an idle log | Not reproduced. A goroutine that only slept showed 9 pauses of 0.25 to 0.5 s in one run, and that test's leader timeout is 0.5 s. The answer is right and retryable, but the tests' RPC client never retried | `connectAs` retries the errors of a stall |
| `TestEachKindOfFileSurvivesEachFault/read_error` took over 10 minutes | The cost of opening the archive | The fault injector returned a bare `EIO`, and the system a `PathError`. The offline reader took it for a network error and retried for 10 s, for each entry, until the next upload replaced the anchor | The injector returns a `PathError`, and the archive is opened once |
| `TestCommitWhoseStateCannotBeFetched…` | | It stopped the validators before the page had received the commit | It waits for the entry |
| `TestS3Source` | Load | The disk had 0.7% free, and SeaweedFS refuses writes below 1% | A minimum of 256 MiB |
| `TestThreeGateways…`: no call reached the server | | Every request had 1.5 s for its searches and its claim, also those after the faults | The last call has 30 s |
| A data race in `server/api`, in one of two runs | | The loop wrote a vote's rationale digest while a worker checked the same vote for a repeated attempt | The repetition has a copy |
| `unexpected end of JSON input` in an upgrade test | | Probably a warning inside a line of the buffered output, because both shared a pipe | Separate pipes |
| `governance apply --upgrade --timeout 12s` named another obstacle | | A validator still verified adopted objects | The command is repeated until it names the expected one, and must never succeed |

Two failures have no known cause. A data race that was once seen in `client` did not recur. With about 60 clusters on four cores, the replacement of a validator in `chaos.txtar` was refused for 3 minutes,
because a change was in progress. The script passed with four clusters.
