# Ledger time after wrong clocks

## Problem

Ledger time is the `(t+1)`-th largest clock and never went back. More than `t` clocks that were a year ahead, as after one bad NTP source, moved it for good:
every profile and every signature of a correct client stayed expired after the clocks were fixed. The ledger cannot tell such a step from an outage, after which
commits must resume within 10 s and without an operator.

## Options

These were compared by counterexample. Only the last was built.

| Option | Why not |
|---|---|
| A large step needs a quorum of clocks | One NTP source can serve all validators |
| Validators ignore a step of the wall clock against the monotonic clock | A reboot takes the wrong time anyway, and a suspended VM or a real correction would be refused |
| A large step needs the operators | A long outage would too |
| Time goes back, but never below the last entry | Clients usually share the NTP source, so there are entries from the wrong period |
| **Time follows every jump, and a quorum of responsive clocks that is far behind undoes it** | Chosen |

## What going back broke

| Counterexample | Rule |
|---|---|
| The jump empties the duplicate window, and the correction makes the old signatures valid again | A correction revokes every expiry that was admissible before it |
| A signature from the wrong period becomes valid again when real time gets there | The same ranges cover it. Admission then pauses for the length of that period, but only if something was admitted in it |
| The jump releases the archive's idempotency window, so a retry is decided again | That window follows the steady clock |
| The jump ends the window of resolutions, and the correction makes the escalation young again | That window ends by the time below which no correction goes |
| All clocks are a year behind | A correction undoes at most the sum of the jumps |
| After a partition, `t` faulty validators lower their timestamps, and the others' are old | Only a quorum of responsive validators corrects, and only if their ballots say `clock_behind`; see below |
| Search by time bisects the log | Each search stops at the next correction |

## What failed

The cooldown first followed the steady clock, so that a jump would end none. `TestStateDoesNotGrowWithHistory` then failed with 26 KB of growth: it requires that a real
outage of three hours ends the cooldowns, and the ledger sees the same thing in both cases. So a wrong jump gives each change in cooldown its attempts again, once.

A review then found two ways in which a faulty leader and `f` validators could use an ordinary outage. Both are tests in `internal/protocol/ledger` that failed first.

| Attack after an outage of 30 s | Effect | Rule |
|---|---|---|
| Order 17 new ballots and 5 faulty ones, then 42 ballots from before the outage, then lower the 5 timestamps | An old ballot makes its author responsive, so a quorum seemed to be behind. The correction revoked the expiries, and new proposals were refused | A ballot states whether its author's wall clock is behind ledger time. Old timestamps alone prove nothing |
| Order 17 new ballots, and raise the 5 faulty timestamps by 500 ms per block | The steady clock ran through the whole outage in 60 blocks, and an omitted lineage was no longer awaited | The steady clock also needs progress of the timestamp `f` ranks lower. `f` validators can select one of the two, but not both |

Counting the validators whose timestamp has gone back would need no new field, but `f` faulty validators could then block a correction in a small committee.

## Clocks that run ahead in small steps

A jump of 3 h ended every cooldown, and after 30 steps of 6 s no correction was possible, so nothing committed for 120 s. Cooldowns now age by the steady clock,
and a correction may undo any progress. That alone would not have resumed commits, because a correction revoked every expiry up to the wrong time,
which includes those of all new signatures. Keys now stay until their window has also passed on the steady clock, and only the expiries of forgotten keys are revoked.
Revoking only the expiries that were admitted would also cover clocks that move the steady clock. It was rejected: a checker may have looked up a renewed signature's key before the decision.
