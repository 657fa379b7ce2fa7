# Changes of the term that cost the same with any backlog

## Problem

On 64 VMs at 2,000/s, a healed partition of 20 s was followed by 57 s without a commit and 48 leader changes. In a repetition, each of seven leaders
received 34 to 59 MB of forwarded overdue ballots in one second. Three separate timers also left gaps: a censoring leader lasted 3 s, and one that delayed only `t` validators stayed.

## Feedback loops

| Lateness caused | Bound now |
|---|---|
| Every validator forwarded every overdue ballot to every new leader | Offers of a few bytes, and one copy unless a request goes unanswered |
| Authors broadcast ballots of up to 256 KiB, and all verified them | 16 KiB at first, none in an abandoned term. Verified only if still unordered after 100 ms |
| Authors sent their whole backlog to each new leader | Three size limits unexecuted per author. The limit starts at 16 KiB, and the first block at 128 KiB |
| A busy leader missed a fixed 262 ms, and so did the next | A backoff that doubles up to `L`, under the start timeout, which keeps the total of 8 s |
| Slow rounds made ballots overdue | Omission counts blocks as well as time, and the limit grows with the replica's own sync and execution times |

An offer names the author and sequence, not a digest: any later ballot stops the timers, and an author with many digests for one sequence would make the leader fetch each.

## Results

The slowest decision in simulated time, commit 14b278b against the new code, one seed. The command is `go test -v ./internal/lab/sim -run 'FaultyLeaders|OverdueBallots'`, with 22 validators unless stated.
Each row exercises mainly one change; the changes were not switched off one by one.

| Fault | Before | After | Change |
|---|---|---|---|
| Heal with five overdue ballots of 200 KiB; 64 validators, limited CPU and links | 5.4 s, 5 terms, 288 MB | 0.3 s, 1 term, 1 MB | Offers |
| Leader killed | 246 ms | 246 ms | |
| Leader paused | 831 ms | 529 ms | 350 ms from the own vote, while there is work |
| Three leaders without power | 1.36 s | 587 ms | That, and skipping |
| Five leaders cannot send; cannot receive | 2.2 s | 0.8 s | The same |
| Leader delays proposals by 250 ms | 1.3 s | 0.95 s | Samples every 25 ms, and 500 ms of lateness instead of 1.4 s |
| Leader censors a lineage | 3.0 s | 1.0 s | Overdue by the age limit |
| Leader delays `t` validators by 1.2 s | 2.5 s | 1.0 s | The same |
| Leader orders only their overdue ballots, 380 ms late | 4.3 s | 1.9 s, and it stays | The same |
| Five silent, slow and censoring leaders in a row; 64 validators | Not measured | 2.4 s; 4.3 s with the backoff of three earlier terms | All |

With 64 processes on one 32-core VM, `declog bench --validators 64 --rate 400 --duration 16s --scenario long-partition --timeout 10s` had one leader change in each of six runs.
The longest gap was at most 4.33 s, for a partition of 4 s. Five runs committed over 99% in time; the first, on a cold machine, 84%.

With a temporary delay matrix in the simulator and 64 validators, three regions 80 ms apart kept their leader and a median of 0.39 s. Eight validators at 50 ms cost a median
of 46.5 ms before and 44.5 ms, as when healthy, once the leader stopped waiting for votes that always miss its deadline.

## What failed

- A leader that ordered only overdue ballots stayed, at 0.93 s per decision: each replacement reset the age before it counted as late. Each replacement now adds lateness.
- Skipping a leader from which nothing was heard misses one that can send but not receive. Its announcement shows both directions.
- The pause of the delay check for 10 s after an outage gave that time to any slow leader. The backoff replaces it.

Not built: skipping a leader that failed one rotation ago, which matters only for tiny committees; and broadcasting every ballot of a recent victim, which should halve the last row
but would make every lossy link broadcast.

## Tighter limits

The aim is that no leader keeps a vote from counting for more than about a second. Three cases exceeded it, and a killed leader cost more than it needed to.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| A leader delays `t` validators up to each limit | Content waited behind one overdue ballot, and then got the whole age limit and the wait before the offer again | The first wait counts, and a repeated victim's ballot is offered at once | Slowest commit 1.9 s | 1.3 s |
| It censors while it fills its blocks | Full blocks quadrupled both limits | An overdue ballot of up to 64 KiB takes no turns, so full blocks are no excuse | Complaint after 2.55 s | 1.05 s |
| It keeps the delay of a slow period | The reference lasted 10 minutes | The reference shrinks with the measured round trip | It stayed | Replaced within 2 s |
| It is killed | 100 ms of grace after the reset, although a term ends only with `t+1` complaints | 25 ms | Slowest commit 246 ms | 171 ms |

The second row is from the monitor's unit tests, and the others from the simulator, one seed each.

A limit from round trips alone was rejected by argument: under overload they stay short, and only the reference ends a series of changes. So the reference stays, and the replica's own sync and execution time count as part of the round trip.
