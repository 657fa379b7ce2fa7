# V5-114: an overload of the links stopped all commits

Found by a model that tested large clusters. This is the brief's slow evidence.

**Symptom.** 16 validators received 20 Mbit/s each, and clients offered bundles of 1 MB at five times that rate. Nothing committed for 15 to 35 s, and pulls kept the links full long after the clients had exited.

**Cause.** Each ingress could start 24 to 32 MiB of large bundles, whatever the links carried. Pushes then arrived late, and each reader pulled the same bundle after 400 ms from up to eight peers, with hedges that assumed 32 MiB/s.

**Fix.** An ingress paces its large bundles by their own storage delay (`load/transferwindow.go`): it starts with one, grows while they are stored within a fifth of `evidence_timeout_ms`, and shrinks otherwise. One bundle per ingress can still be too much, so a window below one bundle becomes a pause. Readers wait for that target delay before they pull such a bundle, and before each hedge.

The ledger's list of unstored attempts would show the whole cluster's bytes sooner. It was not used, because a lying ingress could fill it and throttle all others.

**Runs.** The script, on CPUs that other clusters shared:

| Code | Longest gap | Large commits in 45 s | Pulled |
|---|---|---|---|
| Before | 14.8 s | 23 | Not recorded |
| Pacing alone | 6.9 s | 32 | 359 MiB |
| With the later pulls | 8.7, 3.6 and 5.8 s | 23, 35 and 46 | 0 to 43 MiB |
| With random pauses too | 3.2 s | 19 | 14 MiB |
| The same with 5 MB at 100 Mbit/s | 8.9 s | 3 | 0 |

With the fix, all small proposals from 10 s after the load on committed in time. Before, half did. During the load they took up to 9 s, and up to 16 s in the last run. The links could carry 112 such bundles, so the goodput is low; how much of that is due to the shared CPUs is unknown.

A wrong guess: the pauses were first exact. A model of one shared link showed that all ingresses then resume together, every 36 s, and repeat the overload.

**Regressions.** A second tester found that the first version took every delay for congestion. With evidence 2.2 s late, or with lost pushes, 5 of 16 bundles timed out at 30 s. After a partition, clients waited 15 s, and one sequential client on a slow link was paused for 15 s.
The window now subtracts its shortest delay, begins anew after an outage, and counts only the ingresses that have large bundles. A first try that added the whole target to the shortest delay let the model's delays reach 7 s, so only a quarter is added.
The 16 bundles then took 10 s and 14 s, against 3.6 s and 1.1 s in release 0.4. The script's longest gaps were 6.6 s and 5.5 s, with 79 and 65 large commits.
A third tester sent one prompt bundle before the fault. That fixed the shortest delay for good, and bundles timed out again. The delay of a lone bundle at the smallest window now replaces it (`TestDelayThatBeginsAfterAPromptBundleIsNotTakenForAFullLink`). The 16 bundles then took 14 s and 19 s. Doing that already near the smallest window gave 9 s and 11 s, but delays of 5.2 s in the model, whose limit is 5 s.

Each of those rounds waited 2 s for a push that was not in transit. A reader now waits only while a bulk frame is arriving on some connection (`Transport.IsReceivingBulk`). A liar that keeps a frame open only restores the old wait.
With two of four validators ignoring the ingress, 16 bundles of 1 MB took 5.5 s, against 2.6 s in release 0.4. Before, five of them timed out at 30 s. These are single runs on shared CPUs. `TestLostPushOfALargeBundleIsPulledLateOnlyOverABusyLink` shows it.

**Tests.** `TestIngressesPaceLargeBundlesToTheirSharedLink`, which has delays of up to 53 s without the fix, `TestNeitherDistanceNorAnOutageIsTakenForAFullLink` and `TestLargeBundleIsPulledOnceOverAFullLinkAndInTimeFromSilentPeers`.

**Cost.** A burst of large bundles at an idle ingress starts with one, and at most triples per storage delay. On a busy link, a large bundle whose push is lost is decided 2 s later. If one bundle alone takes longer than the target, the active ingresses take turns.

**Remains.** At the onset of a flood, every ingress still starts one bundle before it has a measurement (`TestOnsetOfAFloodAtAllIngressesMeetsTheEvidenceTimeout`, expected to fail). Bundles below 512 KiB are limited only by their number. With 400 KB, the script's longest gap was 7.8 s in one run.
