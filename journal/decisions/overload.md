# Overload

## Problem

With 64 validators on 32 cores that other work also used, a run at 520 proposals/s ended with 5 decisions/s and 30,574
undecided proposals. The validators had returned only 1,069 overload errors, so admission control had hardly been involved.

## Admission at the ingress

An ingress refuses while its own attempts take longer than the leader timeout to become available. Two simpler signals
were rejected on paper. The number of pending proposals cannot tell overload from slow judges, which keep 10,000 pending
in good health. The number of unavailable attempts in the ledger can be raised by one faulty ingress that withholds evidence.

## The client's backlog

The first guess was the client: each waiting call probes another validator once a second, and retries its upload after each
overload error, so the cost of a backlog grows with the backlog. The client got a congestion window that shrinks when more than
a third of the endpoints signal overload, and that serves the newest waiter first.

`declog bench --validators 64 --rate 2000 --duration 20s --timeout 10s`, about three times the capacity at the time, on an
otherwise idle 32-core VM, alternating runs:

| Client | Commits in three runs |
|---|---|
| Without a window | 3,578, 5,656, 5,717 |
| With the window | 9,179, 13,411, 13,524 |

That was only part of it. Blocks kept their pace and overload errors stayed rare in both variants, so the starved process was the
load generator. It had inherited the validators' 400 MiB memory limit, and with a backlog of 1 GB its collector ran continuously.
The generator lost the limit. Validators had the same trap with slow judges, so their limit now follows the live heap.

# Admission by capacity

The sections above describe commit f8f4870. With 1,000 separate clients and slow judges, its rules failed in three ways. Evidence that was
1.5 s late counted as overload. Full judge queues did not: at three times the capacity of 16 agents, commits fell from 11/s to 0.7/s. And a
memory limit a tenth above the live heap gave the collector 52% of the CPU time on 64 VMs.

## Feedback loops and their bounds

| Loop | Bound |
|---|---|
| A backlog grows the heap, and the collector delays its draining | Admission stops at half of the memory budget. The collector always gets half of the live heap as headroom |
| Judges start cases that expire, so nothing commits | The queue holds 2 s or half of a call's duration. Overdue cases get only idle capacity |
| A rate limit causes retries, which cause rate limits | The whole queue pauses, and its concurrency falls to the calls in progress |
| Slow storage causes hedges | A hedge is uploaded only if the second validator's own storage delay is shorter than the wait so far |
| Refusals and outages cause repeated uploads | Every retry begins with a lookup that says whether an upload would be admitted |
| In a stall, each client connects to every validator | It uses the hinted ingresses and six standbys |
| Callers repeat a running call | The calls share one submission |

## Options

- **The ingress's own judge as the signal** was rejected on paper: the scarce judges belong to the slowest lineage, and the ingress usually does not.
  Validators therefore broadcast a report. It holds a window (pending proposals plus free slots), not free credits, because a window
  hardly changes and can be sent every 10 s. Only stored proposals count, since a faulty ingress can order forged ones.
- **A fair queue at the ingress** before the body is read was rejected on paper: unread HTTP/2 streams use up their connection's flow-control window.
- **A fixed delay target** cannot tell a queue from a slow network. The storage window uses one only after the unstored submissions have outgrown
  a burst plus the recent rate times the current delay.

## Results

Single runs. Those marked * were on a 32-core machine that other work also used.

| Change | Run | Before | After |
|---|---|---|---|
| Memory budget, with the panel changes of commit 3198a1e | `uneven-judges`, 64 VMs, 2,000/s | Goodput 52%, collector 52% | 99%, 2%, 1,980 MiB |
| Reports and the fair judge queue* | `judge-overload`, 16 validators, 70 s | Goodput 6% at three times the capacity | 103% at five times; quiet p99 1.24 times the baseline |
| Storage window* | `slow-evidence`, 16 validators, 600/s | p99 14 s (64 validators, 800/s) | Goodput 96%, p99 3.8 s |

All changes together, on 64 VMs of 4 cores at commit 8baf81b:

| Row | Result |
|---|---|
| `slow-evidence` | p99 1,734 ms at the full rate |
| `overload`, 40 s, capacity 5,000/s | Goodput 104%, normal after 1 s. The quiet clients' p99 grows 6.6 times, and misses the target of 2 |
| `long-partition` | First commit after 215 ms. Latency is normal after 19 s, and misses the target of 15 s |
| `lineage-killed` | p99 1,237 ms in the domains that continue |

## What failed

- A delay target of 500 ms let 6,000/s saturate the VMs. Traffic per decision rose from 455 to 560 KB, and only 3,533/s were decided. The target is now 250 ms.
  Subtracting the delay of late votes from the target gave 2,240 to 4,374/s, and was dropped.
- After a partition, the throughput stays below the offered rate for about 8 s. Keeping the window's measured rates through the stall did not help (normal after 21 s).
  The cause is not known; the lookups of the waiting calls are a suspect.
- A flood at five times the validators' capacity* kept the throughput near that capacity, but quiet clients waited 11 to 19 times longer.
  Before the first refusal, the ingresses together admitted about 5 s of work. Ingresses that were first used by the flood took its delay for normal.
  And 16 clients that flood 16 ingresses look quiet to each. So validators now share the overload state, and tell quiet clients by their share of the whole log.
- Raising the delay target whenever the throughput was below 80% of its peak followed noise up to the maximum. It is now 65%, or the rate before the overload.
- Halving the window while the widening budget is used up would prolong the shortage, because admissions refill that budget. The window now keeps the normal rate.
- Counting repeated `unavailable` answers as congestion stopped all domains while one waited for a lineage: on 64 VMs, commits fell to almost none.
  That error now names a retry delay, and the client keeps such a submission outside its window.
