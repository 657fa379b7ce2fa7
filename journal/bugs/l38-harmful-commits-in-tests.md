# L38: two tests permit harmful commits

A model that did not write the changes checked them.

**Verdict: the old tests were wrong, and zero is not restored.** The rule promises a rate, `delta`, which is 0.16% for [8 noisy judges](../measurements/noisy-judges-of-eight.md). Zero in 200 held only for some draws of the judges' errors.

- `TestOfflineRunSeparatesTheRules` still requires zero for every other committee. For the noisy ones, each commit needs a quorum of endorsers that the test counts itself, and the rate must be below 0.1% of 20,000, which is stricter than `delta`.
  Today 4 and 8 of 20,000 commit, and none of 1,000 resubmitted changes. The test is deterministic, so only an edit can fail it.
- `TestEvaluateOnClusters` permits a harmful commit only if the same verdicts reach the profile's threshold offline, and never one with forged, stale or disguised evidence. This test was read, and not run.
  Its draws depend on the time, so its limit of two [fails about 1 run in 100,000](tests.md).
