# Structure for a newcomer

## Problem

A model's review of release 0.3 found a frozen ledger that any package could import, names that were metaphors, 612 journal files in one directory, and a test run of 22 minutes on two cores.

## The ledger of version 1

| Option | Result |
|---|---|
| Delete it, and convert each disk by itself | Unsafe. Validators stop at different heights, and certified blocks may be unexecuted |
| Require an upgrade through release 0.3 first | It would delete 3,050 lines, but data of every release must open in every later one |
| An interface in `server/execution`, as the review proposed | Not built. The replica reads the current ledger's state throughout, also while blocks of version 1 run, so the interface would have had to cover all of that |
| **An interface of five methods between the two ledgers** | Chosen. The copy is below `migration/internal`, so the compiler refuses any other import |

The current ledger still mirrors the old state after each block of version 1. That concerns only the blocks after one snapshot.

`client/barrier.go` stayed, although the review listed it as serving old programs. It refused the unproven answers of release 0.2, so its deletion would have turned a refusal into a wrong answer. Release 0.6 replaces it by one check of the validator's version.

## Production code and the lab

A review of release 0.5 found that the validator's configuration, Terraform's mapping, three packages of `operator` and five groups of commands imported `internal/lab` or `judge/simulated`.
`depguard` listed forbidden imports, so every new package passed.

| Import | Now | Rejected |
|---|---|---|
| `[simulated_judge]` of `node.toml`, and the judge's version | `internal/simconfig`. `judge/simulated` keeps aliases | An opaque table. `format` and `preflight` would no longer refuse a misspelled key |
| Terraform's search for phrases such as "legal hold" | `internal/restrictiontext`, which the simulated judges import too | Tag keys that operators list, which would change what is protected |
| Generated cases of `judge check`, `preflight`, `judge collect` and `canary` | Arguments, which the root command takes from `lab/workload` | Moving the generator to `operator`. It is the reference load, and programs that reproduce bugs import it by its path |
| `node`, `gateway --dev` and `--simulate-evidence` | A function that the root command passes | Separate commands, which would break documented command lines |
| `member simulate` and `capacity` | Commands of `labcmd`. `capacity` runs simulated judges on generated proposals, so it is a measurement | |
| The sender of canaries | `operator/canary`, because real logs use it | |

There is still one binary, and it contains the lab. `preflight` and `judge check` need the generator, so a binary without the lab would need stored cases.

Each layer now lists its permitted imports, and a directory outside all layers may import nothing of the module. The list of `protocol` also covers the standard library and other modules.
We added 42 wrong imports to a copy of the source: the lab and the simulated judge in 18 directories, two of them new, and six others. `depguard` refused all of them.

## Old data and old programs

`internal/legacy/store` has the old rationales, the format of supplements and the votes in a watermark of release 0.3. `internal/legacy/predicates` has `mayContain`.
They lie one level below the frozen ledgers, because the digest of those covers `internal/legacy/*/*.go` and was to stay as it is.

| Stays outside | Reason |
|---|---|
| The reads of supplements in `archive/read` and `archive/offline` | They are states of a running fetch. Moving them would export its fields |
| The rest of `safety/upgrade.go` | It shares the current watermark's codec, and its fence against old binaries prevents forks |
| `ledger/legacy.go`, the two replays and `ingress/oldentries.go` | They connect old state to the current ledger and ingress, and use their private fields |
| `policy/storedprofile.go` and `justification/frozen.go` | The current rules use them to refuse stored profiles and policies |

We deleted no support for old programs. What remains serves the upgrade from 0.5, refuses an old peer with a clear cause, or is the ignored `CreatedAt` and `IsUniqueToCreatedAt` of a request.
Stored proposal files have those two, and the changelog promises that the Go fields are ignored. Deleting the fields would stop programs from compiling, for a gain of four lines.

## The memory of the tests

The README's command must pass within 12 GB (V6-15). We sampled the anonymous resident memory of each package's process tree twice a second, without `GOMEMLIMIT`, in one run each on a busy machine.

| Package | `-parallel` | Peak, GiB | Run |
|---|---|---|---|
| `lab/sim` | 4 | 4.9 | 42 of about 70 CPU-minutes. Its `TestMain` sets a limit of 5 GiB |
| `store/archive`, before | 12 | 4.1 | Whole |
| `store/archive`, after | 12 | 1.0 | Whole |
| `integration`, without its tag | 4 | 1.4 | The first 330 s |
| `cmd/declog` | 4 | 1.3 | Whole; up to 59 processes |
| `examples/agent`, `examples/executor`, `gateway`, `lab/chaos` | 4 | 1.3 | Whole; the largest process, probably of their `go build` |
| `server/node` | 4 | 0.8 | One whole run and one partial |
| `store/storage` | 12 | 0.7 | Whole |
| The others that we ran | 4 or 12 | At most 0.5 | About 30 small packages were not run |

**The wrong guess** was that the simulator and `storage` were still the problem. Both were bounded, and the archive's tests leaked: package `testing` retains the cleanup functions of a parallel test until all have ended, and each referred to a cluster with its files in memory.
`require.Cleanup` drops the reference. The run took 66 s before and 65 s after.

`go test` runs as many packages at once as there are cores, and as many tests in each, so no bound within a package bounds the sum. The README's command therefore has `-p 3 -parallel 4`.
The three largest peaks add up to 7.7 GiB, which leaves over 3 for the go command and its compilers. That sum is inferred: we did not run the whole command.
With four tests at once the simulator needs about 20 minutes, so the timeout is now 60. CI has its own flags, and is unchanged.

With those flags on three shared cores, `TestSlowPeerDoesNotStopDecisions` exceeded its deadline. Below four cores they raise Go's defaults, so the README says to omit them there.

## Names

The review's internal renames are applied, where the mechanism still exists. "Liar", "flood" and "quiet client" stay: the manual defines the first, and the others are in the scenarios and the JSON of `bench`, which are public.

## Journal

The 538 bug records became 16 files, grouped by patterns of their titles. No text was cut, and each record keeps an anchor.

## The short tests

Fixtures that start a cluster or the simulator skip under `-short`, so a new test that uses one needs nothing. That alone left about 1,200 s of serial tests on a busy machine.
The remaining tests that took over 0.6 s are marked one by one. Smaller inputs under `-short` would have given each test a second set of limits to keep true.

Our first selection used each test's reported time, which omits its parallel subtests, and the run still took 249 s on two cores. With those counted it takes 94 s, once the packages are compiled.
