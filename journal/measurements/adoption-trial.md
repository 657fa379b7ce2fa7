# A trial of observation, shadow judges and reviewers

A model that had written none of these features followed the manual on real processes, on 3 CPUs. Each figure is from one run.

Each validator had its own Python agent. A mock model server endorsed about 3% of the harmful changes, rejected 0.5% of the valid ones, gave an answer that was not JSON in 0.3% of the cases, and failed 1% of the calls with 429 or 502.
The generated changes passed through two gateways and an attestor. The labels came from the generator's marker, so the trial says nothing about a real model.

## Defects

| Finding | Cause | Result |
|---|---|---|
| A sample of 700 had no missing vote, although about 16 were expected | A draw selected among entries. An observation on which a judge fails gets its entry after the judge timeout, 90 s later than the others, so a draw right after the traffic omitted those cases | Fixed: a draw selects by admission height, and `declog sample` waits for pending proposals. A new sample of 660 on 12 validators had 22 missing votes, and its export took 97 s |
| 5 of 344 retries of forwarded calls were told that nothing was executed | The gateway recognized an observation only by its entry | Fixed while the domain is observed. After its end, 2 of 187 retries got `pending`, whose text now concerns only that request |
| 8 validators in 4 lineages with `f` = 1 had no feasible threshold, after 700 labels | The floors of `e` and `u` exclude every threshold. The floor of `u` is the default outage reserve, and the check in `init` assumed a reserve of 0 | Fixed: `init` and `genesis` refuse it with `--observe`. Without that flag they accept it, because a lower `--outage-reserve` admits a threshold |
| Enlarging a sample until it passes lowers the confidence | Each attempt is another test at 5% | Fixed: [the draws share the 5%](../decisions/sample-enlargement.md). At a true risk of 0.01, attempts at 299, 473 and 628 cases passed with a computed total probability of 5.0%, 7.6% and 9.3% |
| A team whose scope had a plan's resources could resolve none of its 3 changes | Each change also affects its Terraform address and its aliases | Documented |

## The cost of the search for citations

This is the time of `justification.FindSupport` for an obligation without attestors, on a 15.6 MB item of 4,096 lines that are arrays of 1,901 numbers. It was not run on a cluster.
The cost limit applied to each evaluation, and not to their sum. The search now stops at a total of 5,000,000 units, and `BenchmarkCostlySearch` measures it. No shipped obligation without attestors reads `value`.

| Predicate | Without the total | With it |
|---|---|---|
| `change.action == 'none'` | 0.2 ms | Not measured |
| `value.result == 'pass'` | 0.74 s | 0.78 s, within the limit |
| `value.exists(a, a == 'pass')` | 4.3 s | 0.40 s |
| `value.exists(a, value.exists(b, a + b == -1.0))` | 28 s | 0.32 s |

## What held

Each of these calls had an idempotency key and was repeated. The upstream server received none twice.

| Event | Forwarded calls |
|---|---|
| 8 concurrent requests for each key, at two gateways | 60 |
| Four suspensions and resumptions | 344 |
| SIGKILL and restart of each validator in turn | 667 |
| An epoch change | 132 |
| A deleted data directory, then the installation of the profile | 187 |

- On 12 validators, the procedure gave a threshold of 9 and an enforced commit, without an override and without a model call for the calibration.
- `gate`, `verify`, the JavaScript verifier, `record`, `withdraw` and `escalations resolve` refused an observed entry as a commit. Both verifiers refused a receipt with an edited outcome.
- A candidate that rejects UDP rules had passed on 861 entries without one. It was flagged at 25 of 917 once the traffic had them.
- On 8 validators, the median observed call took 0.29 s. It took 0.30 s with a hanging candidate and either a hung agent or a paused validator. 60 concurrent callers got 45 calls/s.
- A reviewer could neither read nor resolve another team's entry with the CLI. Revoking a team blocked the plan that it had approved, also after it was registered again.
- The webhook delivered 4 of 4 escalations to a receiver that failed at random, across a restart of the sender. The 3 signatures that were checked were valid.
- Observation and teams worked on a log from release 0.3. `audit`, `export`, `search` and the report's page handled observed entries.
