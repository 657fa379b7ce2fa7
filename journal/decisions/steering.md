# Steering clients to few ingresses

## Problem

With 1,000 separate clients that each rotate over 64 validators, an ingress gets 30 proposals per second, so no batches form, and nearly every
submission of a quiet client pays for a TLS handshake. A quiet client also never learns which validators are slow, and hedged only after 1 s.

## Design

Validators hint the same few ingresses: the last in the rotation of leaders, without the leader and those that are unreachable or slow.
A client takes its reference hint from a random validator. Hints from the ingresses alone would let lying ones pass clients among themselves for good.

## Measurements

`declog bench --validators 64 --rate 1000 --duration 15s --timeout 8s --seed 7` on an idle 32-core VM, where each validator has one thread.
Each steering variant alternated with any-ingress runs, and includes the new admission windows.

| Variant | CPU-ms per decision | p50, ms | p99, ms | Decided per second |
|---|---|---|---|---|
| Any ingress | 60.7, 27.4, 27.4 | 8,000, 624, 540 | 8,000, 1,220, 993 | 334, 981, 995 |
| 400/s per ingress, so 3 | 30.2, 29.4, 28.0 | 1,324, 1,164, 1,050 | 8,000 each | 780, 811, 861 |
| 80/s per core, so 13 | 25.9, 26.1, 26.5 | 540, 401, 483 | 1,336, 1,240, 1,500 | 996, 1,002, 1,000 |

The first any-ingress run on a fresh VM collapsed in both series. It was also the first run of all, so that may be the VM's cold memory.

The first guess, a rate that suits the ingress's link, was wrong for its CPU: three ingresses with half a core each were the bottleneck.
With the rate per core, steering saves 1.3 CPU-ms, far less than the prototype's 5.4. The leader spent part of the saving on a fifth more rounds.
The p99 is worse because of the first 5 s, in which the hints grew from three ingresses. On 64 VMs that start cost a p99 of 1.3 s.

Single runs of 12 s on 64 VMs of 4 cores:

| Offered per second | Ingresses | CPU-ms | p50, ms | p99, ms |
|---|---|---|---|---|
| 2,000 | 400/s each | 36.1 | 146 | 393 |
| 2,000 | At least 48 | 38.7 | 125 | 466 |
| 2,000 | 80/s each and at least 16, with larger windows | 39.1 | 128 | 264 |
| 4,500 | 62 | 26.0 | 295 | 528 |
| 4,500 | 24 | 24.6 | 296 | 600 |

Concentration saves 5 to 7% of the CPU time, and a sudden peak overruns few ingresses. Each now gets 80/s whatever its cores, and at least a quarter of the validators are preferred.

## Hedging

The timer and the approval both used twice the storage delay at first. With a paused ingress, the second validator's slightly longer delay then often
postponed the hedge, and such submissions took 750 ms at a median of 107 ms. The timer now uses 1.5 times the delay, and the approval 1.25 times.

## Cost of the API

A profile of 8 validators and the generator at 300/s, over the first 15 s of 1,000 clients, had 6.2% in packing, 4.4% in TLS handshakes, 2.9% in the
rest of the API's handlers and 2.5% in verifying receipts. Signatures are already verified in batches, so only two settings changed:
HTTP/2 frames have at most 64 KiB, because frame buffers took 53 MB per validator, and idle connections close after 45 s.
