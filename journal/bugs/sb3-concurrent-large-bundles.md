# SB3: concurrent large bundles exceeded `memory_bytes`

**Found by** a model that tested overload. [Earlier fixes](overload.md#sb3) had removed several copies.

**Symptom.** With a raised `max_bundle_bytes`, eight concurrent bundles of 40 MB took four validators with 512 MiB to up to 630 MiB, and to 531 MiB in the latest run.

**Cause.** An ingress admitted any bundle that fitted alone, up to an eighth of its budget. Other ingresses admit such bundles at the same time, and push them to it.

**Fix.** It refuses a bundle above a 32nd of its budget, with the existing error that names `memory_bytes`. The default `max_bundle_bytes` fits the smallest budget.

| Single runs with four validators | Budget | Highest peak |
|---|---|---|
| 8 bundles of 40 MB, all refused | 512 MiB | 64 MiB |
| 8 bundles of 16 MB | 512 MiB | 360 MiB |
| 24 bundles of 16 MB, with a `max_bundle_bytes` of 256 MiB, before the fix | 512 MiB | 471 MiB |
| 16 bundles of 33 MB, with the same limit | 1,024 MiB | 726 MiB |

**Test.** `TestLargestAdmittedBundleFitsBesideThePushesOfPeers`, which fails without the fix.

**Cost.** A single bundle between a 32nd and an eighth of the budget used to pass, and now needs a larger budget. That is an upgrade step. The budget stays a soft limit, and a peer with a larger one can still push a larger bundle.

**Not chosen.** A validator that refuses to start under such a `max_bundle_bytes` would let one change of that parameter stop the log, and the parameter cannot decrease.
