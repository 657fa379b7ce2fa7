# Harmful commits with 8 noisy judges

`TestOfflineRunSeparatesTheRules` required that none of 200 harmful changes commits in any scenario. It failed after an edit of the policies.
The simulated judges' errors depend on the evidence, which names the policy digests, so every edit draws them anew.
In the new draw, 6 of the 8 noisy judges endorse case 4, a grant of 509 hours. Every rule commits it, and the case names no role.

| Scenario | Harmful changes | Commits | The test's limit |
|---|---|---|---|
| noisy judges | 20,000 | 6 | 20 |
| four zones, noisy, worst stage | 20,000 | 10 | 20 |
| resubmission, with 3 admitted attempts | 1,000 | 3 | 3 |
| the first scenario of each of the five other committees | 20,000 | 0 | 0 of 200 |

The noisy committees' delta is 0.16% in the access domain, so the rule never promised zero.
For them, the test now requires a quorum of endorsers for each commit, a rate of at most 0.1% per admitted submission, and the exact count in the report.
It fails if the attempts are unlimited, and if 5 endorsements commit. Another seed would have passed only until a later edit.
A new draw can still exceed a limit: at the measured rates, about 1.5% of draws do (Poisson estimate), most of them in the resubmission scenario.
