# V6-50: a stage waited for validators that nobody had asked

Found by `TestSeedsWithPanels`, after an unrelated change had shifted its schedules. Release 0.5 has the bug too.

## How it showed

With 8 validators in 4 lineages, commits resumed 11.7 and 14.3 s after a heal. Three of 40 seeds failed.

## Cause

With `f` = 0, a commit can await the dissent of a lineage's members outside the stage. The ledger treated those as late members: it waited four times their lineage's latency, and then widened by one stage only.
A fault had raised that latency to about 1 s, so each of three stages took over 4 s.

The first guess was that the inflated latency was the bug. A trace showed that every member of the waiting stage had already endorsed.

## Fix

From version 6 on, such a proposal widens at once to the first stage whose members can end the wait. That uses no budget, because the commit needs it.
All 40 seeds then passed, and the slowest heal took 2.4 s. A fault still inflates the latencies, which can delay one widening by a few seconds.

## Tests

`TestCommitThatAwaitsDissentOutsideTheStageWidensAtOnce`.
