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

A soak of 4 validators at 200/s with a hot window of 512 MiB stalled from its fifth minute on, with a p99 of up to 203 s. The cause was [one slow decision](lost-disks.md#one-slow-decision-filled-the-window).

On 64 VMs, a script erased and restarted two halves of the cluster 5 s apart. Each half took its snapshot from the other, so no validator had the entries of the idempotency window,
and nothing was decided again. That is the safe result, but `status` listed every domain as active. It now fails when too few validators hold part of the history.

One `chaos` recorder on 8 cores could not keep up with 1,000 proposals/s and their claims under faults. It filled its 32 GiB and ended without a result.
