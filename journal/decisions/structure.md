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

`client/barrier.go` stays, although the review lists it as serving old programs. It is what refuses the unproven answers of release 0.2, so its deletion would turn a refusal into a wrong answer.

## Names

The review's internal renames are applied, where the mechanism still exists. "Liar", "flood" and "quiet client" stay: the manual defines the first, and the others are in the scenarios and the JSON of `bench`, which are public.

## Journal

The 538 bug records became 16 files, grouped by patterns of their titles. No text was cut, and each record keeps an anchor.

## The short tests

Fixtures that start a cluster or the simulator skip under `-short`, so a new test that uses one needs nothing. That alone left about 1,200 s of serial tests on a busy machine.
The remaining tests that took over 0.6 s are marked one by one. Smaller inputs under `-short` would have given each test a second set of limits to keep true.

Our first selection used each test's reported time, which omits its parallel subtests, and the run still took 249 s on two cores. With those counted it takes 94 s, once the packages are compiled.
