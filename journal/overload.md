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
