# V6-4: leaked connections used up the validators' descriptors

Found by a model that recreated [a report about ScyllaDB](https://github.com/scylladb/scylladb/issues/4220).

## How it showed

One client opened 1,100 connections to each of four validators, whose `RLIMIT_NOFILE` was 1,024. Each column is one run.

| | Release 0.5 | With the fix |
|---|---|---|
| Commits of a new client | 0 of 76 | 76 of 76 |
| Commits of a client that was connected before | 101 of 901 | 901 of 901 |
| Validators that logged `replica stopped` | 3 | 0 |

## Cause

No listener limited its connections. The monitoring port, which needs no key, had the same fault.

## Fix

`connlimit.Listener` bounds the API, the monitoring port and the profiling port. The API gets half of the descriptors that remain beside those two and the 512 handshakes of the peer port, and one connection for each 128 KiB of the memory budget.
The second bound matters because Go raises the soft limit to the hard one, which can exceed 500,000.

| Option | Result |
|---|---|
| Stop accepting at the limit, as `netutil.LimitListener` does | Rejected. The leaking client then locks all others out for the idle timeout of 5 minutes |
| A fixed limit for each key | Rejected. Many keys still exhaust the total, and a fleet of jobs may share one key |
| A shorter idle timeout | Rejected. It only raises the rate that a leak needs, and a stalled request is not idle |
| Close the least recently used connection | Rejected. A fast leak displaces every other client |
| Close a stale connection, or else one of the owner with the most | Chosen |

A connection has no key before its handshake. Those are grouped by host, keep a quarter of the limit, and are safe for 0.5 s. Without that, each connection of a burst would abort an earlier one's handshake.

## What it does not cover

Silent connections slow the acceptance of others to the limit per 0.5 s, which is 32,768 a second by default. The monitoring port has a small limit: after a burst of 1,100 incomplete requests, `/livez` [took 16.9 s](../measurements/checks-of-the-fixes-0.6.md), which can fail a liveness probe.

## The gateway and the attestor

Both got the same listener later, with a quarter of their descriptors and at most 16,384 connections. An attestor with 200 descriptors and 250 silent connections had completed no handshake in 6 s. It now completed one in 2.5 s, with 59 open descriptors.
The gateway was not run that way. Its callers count by host unless they have an Ed25519 certificate, so those behind one proxy share an owner.

## Cost

One allocation for each change between idle and active. At the limit, each new connection scans all open ones. Neither was measured.

## Tests

`TestLeakedConnectionsStopNoValidatorAndLockNoClientOut` runs four processes with 400 descriptors. Without the fix, connection 389 gets no response. The tests of `connlimit` cover the order.
