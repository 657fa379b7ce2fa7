# The last checks of release 0.5

All ran on one machine with 32 cores, beside other tests, at 84c4de53. The later commits change only the Terraform connector's selectors and one search of `explain`.

## Recorded histories

A model that wrote none of the code drew the seeds first, recorded each request and answer under faults, and checked the record without any code of declog.

| Validators | Seed | Requests | Faults | Result |
|---|---|---|---|---|
| 4 | 693309 | 12,145 | 27 | No violation |
| 16, with a liar and four membership changes | 451564 | 12,849 | 31 | No violation |
| 16 | 605118 | 7,885 | 20 | No violation |
| 64, with five liars, at only 3 proposals/s | 39996 | 2,824 | 16 | No violation. The slowest commit after a heal took 4.9 s |
| 4, with the upgrade from release 0.4 | 168554 | 12,323 | 15 | Two alarms, both of documented behavior |
| 4, with a retention of 45 s | 537315 | 12,604 | 22 | No violation |
| 4, with wrong clocks | 315568 | 12,414 | 26 | [V5-489](../bugs/v5-489-explain-omits-earlier-dated-revocation.md) |

In the upgrade run, `status` demanded the new policies, and a late result of an expired claim outdated other evidence. The checker then learned the latter case.
Each of its 160 rules fired on at least one altered record. It covers neither Terraform nor Kubernetes.

Another model had adapted the checker to this release, in 27 runs at decb6b29. It made four rules stricter, and relaxed seven for behavior that the manual or the changelog describes.
Three of those runs missed the 10 s on overloaded CPUs, and met it with less load. One lost the evidence of 41 entries after ten disks were rolled back, with `t` = 5.

## Reproductions

376 of 380 [adapted scripts](reproductions-0.5.patch) pass. The 23 for crashes, losses and forks also pass without their triggers. The areas `scale` and `storage` were not in that run.

| Script | Why it does not pass |
|---|---|
| `membership/four-validators-with-f1-cannot-replace` | It shows N107, which is open |
| `stress/largest-bundle-exceeds-memory-budget` | The fix of SB3 refuses its bundle, and it was not adapted |
| `connectors/narrowing-refused-in-replaced-group`, `field/s3-virtual-hosted-store-is-unusable` | They did not fit release 0.4 either |

## The main job

The README's `submit`, `verify` and `log` worked on `declog dev --validators 64`.
