# The memory of unfinished frames (N84)

## Problem

A peer that sent all but the last byte of a largest frame held that much memory for as long as it liked, outside every budget. Each faulty validator could do that.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A frame waits for its share of one budget | Two faulty peers could block the large bundles of all others |
| That, and a holder that is too slow is disconnected | An honest peer on a slow link looks the same, and would never deliver its bundle |
| Send bundles in pieces | The receiver must still keep the pieces |
| A frame beyond an eighth of `memory_bytes` goes to an unlinked file until it is complete | Chosen. Nobody waits for another peer, and no timeout is needed |

One complete frame at a time is read back, so the bound is that eighth and one largest frame. In the test, 21 unfinished frames of 4 MiB hold less than 10 MiB.
The cost is one write and one read of such a frame, and disk space of up to one largest frame per peer. Its latency was not measured.
