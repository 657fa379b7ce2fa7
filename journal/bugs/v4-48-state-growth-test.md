# V4-48: the test of state growth was replaced after a failure

A model that did not write the replacement checked it. [The measurements](../measurements/state-growth.md) have the first failure.

**Verdict: the old test was wrong, and the replacement detects the same leak.** `TestStateDoesNotGrowWithHistory` is unchanged.

- With the snapshots' drift scores and expiry ranges counted again, seeds 0 to 2 meet the old limit. Seed 3 grows by 1,361 bytes against 1,000, mostly in the drift scores and in the snapshots, which copy them. The present test passes on that seed.
- A patch that leaks one byte per decision fails the present test: its field grows by 813 bytes against 500. The sum alone misses it, with 913, so the bound per field must stay.

**What it does not detect.** The drift scores have only the bound of the sum. Expiry ranges grow by 24 bytes with each jump of ledger time, and the test has too few jumps to show when they are deleted.
