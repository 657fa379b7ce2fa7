# Overload on one machine

With the reference load, 64 validators on one 32-core VM hold 1,000 decisions/s at a p99 below 1 s. Commit f8f4870 holds at least 1,200. Both cost 26 CPU-ms per decision:
whole-bundle compression saved about what four more panel members and the policies' further obligations cost.

At 1,500/s offered, six instrumented runs decided 409 to 841/s, and f8f4870 367 and 961. In two bad runs the storage window grew with the measured delay, to about 2,700 unstored
submissions and 2.6 s, and a decision cost 34 to 36 CPU-ms. That is a probable feedback loop, and it is not fixed. No variant left the range of the unchanged code:

| Variant, at 1,500/s offered | Decisions/s |
|---|---|
| 64 preferred ingresses | 565 |
| All ingresses during overload only | 783 |
| A target delay of 1 s | 705 |
| The same with 32 ingresses | 747 |
| At most 1,000 pending proposals | 533, 554 |

The generator distorts these figures for both versions. It shares the machine, lags by 1 to 11 s, and contends on the buffer pools of its 1,000 clients.
The profile is flat: signatures 14%, unpacking 13%, the ledger 9% and the simulated judges 8%.

## Two runs that measured the setup

A soak of 4 validators at 200/s with a hot window of 512 MiB stalled from its fifth minute on, with a p99 of up to 203 s. The cause was [one slow decision](../decisions/lost-disks.md#one-slow-decision-filled-the-window).

On 64 VMs, a script erased and restarted two halves of the cluster 5 s apart. Each half took its snapshot from the other, so no validator had the entries of the idempotency window,
and nothing was decided again. That is the safe result, but `status` listed every domain as active. It now fails when too few validators hold part of the history.

One `chaos` recorder on 8 cores could not keep up with 1,000 proposals/s and their claims under faults. It filled its 32 GiB and ended without a result.

## The load generator collapsed first

Counters in every process showed open windows and half-idle validators, while the generator lagged by 10 s and had up to 190,000 goroutines.
The [admission windows](../decisions/admission-windows.md) were therefore only one part. These were found on a machine that other work also used:

- Connect has a `sync.Pool` per procedure and stub, and each pool's first use after a collection takes one global lock. Thousands of goroutines waited for it, and the collector
  spent 65% of the CPU time in `adjustsudogs`. Clients now share their stubs.
- 5,500 requests waited for the locks of HTTP/2 transports. Lookups are now bounded per endpoint.
- Claims and their searches rotated over all validators, at about 500 handshakes per second. `chaos` at 500/s failed for lack of file descriptors within a minute, also on an idle machine. It now peaks at 8,800.
- The operator's requests of `chaos` waited in the same run queue as the load. Letting new calls yield to it stretched a load of 60 s to 190 s, which is an easier load, so that was removed again.

`declog bench --validators 64 --duration 15s --timeout 5s` on an idle 32-core VM, alternating:

| Offered | e7b79b9 | 7149ff6 |
|---|---|---|
| 800/s | 606, 806, 806/s at 41, 30, 30 CPU-ms | 813, 803, 796/s at 29, 28, 29 CPU-ms |
| 2,500/s, one run | 622/s at 32 CPU-ms | 449/s at 30 CPU-ms |

At 2,500/s the generator, which shares the machine, still lags by more than the timeout, so those runs show neither version's capacity.

## Open: VMs of one core collapse

On 64 VMs of 1 core at commit 72d7126, three runs of 12 s with a timeout of 3 s followed each other on one cluster. The network tunnel shares that core.

| Offered/s | Decided/s in time | CPU-ms | KB sent | Judge calls | Leader changes |
|---|---|---|---|---|---|
| 500 | 484 | 48 | 557 | 34 | 0 |
| 1,000 | 134 | 82 | 1,199 | 46 | 3 |
| 2,000 | 82 | 84 | 1,207 | 51 | 4 |

Other VMs gave 140 to 377/s at e945501. Traffic and judge calls per decision rise with the load, so a feedback loop remains, probably through widening and pulls. It was not profiled.
