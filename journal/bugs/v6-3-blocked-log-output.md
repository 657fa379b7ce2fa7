# V6-3: a blocked standard error stopped all commits

Found by a model that recreated [a report about Nomad](https://github.com/hashicorp/nomad/issues/11278).

## How it showed

Standard error of two of four validators was a full pipe, and the leader was restarted. In the next 20 s, 0 of 101 proposals committed, and `/livez` returned 503. With the fix, all 101 did.
A closed pipe was a second case: SIGPIPE killed the validator at its next record.

## Cause

The loop wrote its records synchronously, and every validator logs `entered term` at the same moment.

## Fix

`logqueue.Writer` takes each record without blocking, and one goroutine writes them. The default loggers and the error of an exit use it too, as do the gateway, the attestor and the notifier.

| Option | Result |
|---|---|
| Set `O_NONBLOCK` on the descriptor | Rejected. Other processes share that flag, and it has no effect on a file of a hung disk |
| Drop the newest record when the queue is full | Rejected. The last records explain an exit |
| Drop the oldest, with a queue of 1 MiB | Chosen. A notice with the count takes their position |
| Wait at an exit until the queue is written | Rejected. A blocked pipe would prevent the restart. It waits 1 s, keeps the last 16 KiB, and waits 2 s more |
| `signal.Ignore(SIGPIPE)` | Rejected, because child processes inherit it. `signal.Notify` has the same effect on writes |

## V6-93: the children of an attestor or a gateway

A model that [tested the fix](../measurements/checks-of-the-fixes-0.6.md) gave an attestor a command source that prints one line to standard error. With a full pipe the query timed out, and with a closed one the command died of SIGPIPE.
The command had inherited the descriptor, as did a gateway's MCP server. Both now write to the default logger, and so to the queue, and the same two runs commit. The gateway was not run with a blocked pipe.
`TestStandardErrorOfACommandGoesToTheDefaultLogger` and `TestStandardErrorOfAChildGoesToTheDefaultLogger` fail without that.

## What it does not cover

The Go runtime writes the report of a crash directly. With a blocked pipe, a crashed process therefore stays until `/livez` has it killed. Records that are still queued at a crash are lost.

## Tests

`TestValidatorRunsAndStopsWhileStandardErrorIsUnusable` runs a process with a full and with a closed pipe. Both cases fail without the fix. The tests of `logqueue` cover a slow output and a full disk in virtual time.
