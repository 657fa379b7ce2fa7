# Status and other commands with silent validators

## The problem

With 21 of 64 validators cut off, `status` timed out on the state of the domains, although 43 answered. With two lineages down it advised a waiver, which was accepted and restored nothing.

A paused or black-holed validator differs from a killed one: it refuses nothing, so each request to it costs a timeout. Commands met that in two ways.

1. A survey of all validators waited 3 s for the last one. `status`, `log`, `explain`, `audit` and `recount` each make one or two.
2. Any other call chose a random endpoint, and asked a second one after 1 or 2 s. A command is a new process, which remembers no failed endpoint, and makes several such calls.
   The configuration needs `f+1` answers, so with 64 validators it nearly always met a silent one, and often several in a row.

## Options

| Option | Result |
|---|---|
| Shorter timeouts | Not tried. They would fail a cluster that is only slow. |
| Probe all validators when a command starts | Not tried. Each command would cost 64 handshakes, also in a healthy cluster. |
| Store suspects in a file | Not tried. The first command would stay slow, and a pipeline's runner is new each time. |
| End a survey shortly after two thirds have answered | Chosen. The others get as long again, and at least 600 ms. |
| Dial another validator after each 150 ms without a connection | Chosen. The first connection cancels the others, so no request is sent twice to validators that are only distant. |

The race is on only in commands. A thousand long-lived clients would multiply their handshakes exactly when an overload makes handshakes slow. Submissions have timeouts of their own.

## Measurements

There were 16 processes on 3 CPUs, of which 5 were paused with SIGSTOP. The table has the median and the maximum in seconds, of 3 runs before and 6 after; the first three of each alternated.
The least grace period was 800 ms in these runs. That left `audit` at the limit of 2 s, so it is now 600 ms, with which `status` took 0.88 and 1.25 s, and `audit` 1.61 and 1.83 s.

| Command | Before | After |
|---|---|---|
| `status` | 5.07, 5.10 | 1.06, 1.35 |
| `log` | 6.41, 7.20 | 1.14, 1.30 |
| `explain` | 5.49, 7.69 | 0.91, 1.20 |
| `audit` | 8.14, 11.15 | 1.99, 2.11 |
| `recount` | 4.31, 5.28 | 1.37, 1.69 |
| `rationale` | 4.21, 5.16 | 0.59, 0.76 |
| `escalations list` | 2.11, 2.13 | 0.36, 0.45 |
| `evidence` | 1.25, 1.35 | 0.26, 0.45 |
| `governance status` | 1.08, 1.08 | 0.12, 0.38 |
| `search` | 0.09, 2.11 | 0.15, 0.24 |
| `submit` | 0.19, 0.22 | 0.19, 0.20 |

A later series of 24 submissions had one of 5.3 s. The probable cause is three silent validators in a row, which fill the limit of parallel requests for 4 s; a unit test shows that effect.
A command's unconnected requests no longer count toward that limit.

The two changes were not timed separately. `evidence` and `governance status` make no survey, so their rows show the race alone.
The lower bound of a survey is its grace period, because a silent validator cannot be told from a slow one. The cost is that a validator which answers over 600 ms after two thirds of the others is shown as unreachable.
Commands that wait for a handover give it the full 3 s from their second survey on.

## The next step

Each state of a domain now has a next step. For a blocked domain it names the zones, lineages or validators to restart or repair.
It advises a waiver only if `Rule.CanDecide` holds with that lineage waived instead of the current one, so the advice and the commit rule cannot differ.

## How soon it is true

In one run each, `status` exited with 1 within 1.0 s of the loss of a quorum (16 validators), and within 0.8 s of the failure of all judges with a proposal pending (4 validators).
Without a proposal, it still exited with 0 after 25 s. That misses the target of 5 s, and would need frequent calls to idle judges.
