# `TestEvaluateOnClusters` failed at random

Found by repeating the test suite: one of 200 harmful proposals committed in the scenario "noisy judges".

**Cause.** The test was wrong. Live evidence has the current time, on which the simulated judges' errors depend, so each run is a new sample. Its 8 validators are calibrated for a `delta` of 1e-3 or more.
`declog evaluate --validators 8 --harmful 100000 --live 0` commits 15 harmful cases with noisy judges (31 at d22e779), and 3 with the poisoned source. With the resubmissions, about 1 run in 25 therefore has a harmful commit that the rule permits.

**Fix.** The evaluation judges each harmful case that committed again offline, and counts it in `predicted_commits` if those verdicts meet the commit condition.
The test fails on any other harmful commit, on any with forged, stale or disguised evidence, and on more than two predicted ones, which about 1 run in 100,000 has. The workload is unchanged.

**Test.** With far noisier judges, all 152 harmful commits of three scenarios were predicted. With one more liar in the cluster than offline, 51 of 198 were not.

**Review.** Another model confirmed that the old test was wrong, and found the new one weaker against a rule whose threshold is one too low, because the prediction shared the rule's code. The prediction now also compares the weight with the profile, and a second review found that it detects that mutant in the same runs as the old test.
For a calibration whose threshold is too low, the test asserts the noisy committee's threshold, as that review proposed.

**Cost.** The test accepts up to two harmful commits that it refused before. The JSON report has one more field.
