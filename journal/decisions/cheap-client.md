# A cheap client

## Problem

A generator took about 6 CPU-ms per proposal, and a burst of 300 cannot leave its client faster than the client's CPUs allow. In a profile, the scan for secrets took 56%, or 2.6 ms. The ingress then repeated it, in 60% of the time of its API.

The scan had once taken [0.4 ms](client-bursts.md#changes). Release 0.5 added encodings that are split into groups or columns, with one pass over the bytes for each of eleven alphabets. Those passes were 70% of the scan.

## Changes

All figures are from a shared machine, in three alternating runs.

| Change | Its own gain |
|---|---|
| Groups: one pass builds a bitmap for each alphabet, and a filter without unpredictable branches reads the widths. Only a sequence that can reach 32 symbols gets the exact test. Columns: all alphabets share the lines and tokens | `BenchmarkScanProposal/typical`: 2.43, 2.39, 2.57 ms to 1.24, 1.19, 1.22 ms |
| Decoded data is sampled for text, and seven magic pairs share one branch | To 1.14, 1.17, 1.08 ms. Incompressible evidence stays at 2.1 to 2.4 ms |
| The first change at the ingress, with 4 validators at 150/s | Validators' CPU-ms per decision: 11.5, 11.0, 9.9 to 10.1, 10.6, 10.2 |
| The ingress skips a scan that the client reports | To 8.7, 7.7, 8.3 |
| The first change at the generator, in the same runs | 5.0, 4.8, 4.2 to 3.8, 3.2, 3.5 CPU-ms per proposal |
| A client with two CPUs scans on both | Upload p99 of a burst of 300, connected: 487, 703, 567 to 546, 321, 373 ms. New: 554, 601, 596 to 526, 411, 337 ms |

The former searches remain in `naive_test.go`, and a test requires the same runs of both on 30,000 generated texts. Only the order of the runs differs, so an item with several secrets can be refused for another one of them.

The report is `secrets.RulesID`, a digest of the package's sources and of the rules of gitleaks, which a test keeps current. A number that people raise would be forgotten, and a digest of the rules alone would miss a new decoder.
A false report gains nothing: its sender could also encrypt the secret.

## Not built

| Option | Reason |
|---|---|
| The ingress keeps the client's compressed bytes | It would save 0.4 CPU-ms at one ingress, and cost the client about 0.1 ms for zstd. But the ingress separates the items that its peers have cached, which are up to 35% of the bytes, and the client cannot know them. About 32 readers would unpack and hash them again: a computed 1.4 CPU-ms, and larger pushes |
| One cache of checkpoints for all clients of a process | The 43 signatures take 0.74 ms, and a quiet client verifies them for each receipt. Only the generator has many clients in one process, so this would change the benchmark and not the product |
| Bitmaps that stay in memory for all decoders | They are as large as the text, and the scan of a 16 MiB item may make only one copy |

The remaining scan is flat. A typical bundle has 34 KB of new text, in which about 1,000 digests and their neighbors are decoded in each alignment.

## Bursts on 64 machines

At 2,000/s, with all but the second and the last change, the generators took 4.6 and 4.9 CPU-ms per proposal in two runs, from 2.5 to 6.5 each. That includes making the evidence, the first connections of 1,000 clients, and about 1 ms of system time.
Four later runs had 4.2, 4.3, 4.4 and 4.7. **So the target of 4.5 is met only narrowly, and not in every run.** In a profile, the scan was 39% and the certificate 6%. A large burst was acknowledged at about 2,500 proposals per second.

The better run's samples show what a faster client could still gain. All values are in ms.

| | p50 | p99 |
|---|---|---|
| Upload of a single proposal | 6 | 32 |
| Upload in a burst of 100 or more | 53 | 136 |
| From the upload to the receipt, single | 147 | 363 |
| The same in such a burst | 202 | 411 |
| All proposals | 166 | 409 |
| All proposals, less half of each upload | 160 | 392 |
| All proposals, less the whole upload | 153 | 379 |

In the other run, the last three p99 were 601, 553 and 531. I had expected the client to set the tail. But single proposals have nearly the same tail after their upload, and a burst of 300 at 43 CPU-ms is 50 ms of all 256 cores.

### Six instead of 16 submissions per ingress

An ingress sends each bundle about 35 times, so a burst's share should be small. [Earlier](client-latency.md#bursts), the slower client hid that.
In one run with six, the p50 of large bursts was 60 ms above that of single proposals. In six runs with 16 on the same hosts, which varied other things, it was 75 to 98 ms above.
The validators took 43.8 CPU-ms per decision, against 43.0 to 43.6 at the same round time, and sent 24 instead of 22 or 23 pushes of bundles. Six was adopted on that single run.

### The generator's own page faults

In three of those runs, one generator lagged by 1.2 to 2.1 s and set the p99, while the others had 295 to 547 ms. It had 14 to 16 s of system time instead of 3, and 74,000 to 114,000 page faults. We did not profile it, so faults on a contended host are only the probable cause.
A generator touches 320 MiB before its run, but under the commands' GC percent of 400 its heap outgrew that. It now runs at 100, with a larger ballast.
Locally at 200/s for 17 s, the faults fell from 62,164, 62,623 and 54,560 to 23,236, 18,149 and 22,740. The CPU-ms per proposal rose from 3.49, 3.19 and 3.58 to 3.55, 3.54 and 3.69.
**This changes the benchmark and not the product**, release 0.5 lacks it, and its effect on many machines was not measured.

## A second pass

### Where a burst's time goes

These are the samples of one run of 120 s on 64 VMs at 2,000/s, before the changes below. The upload ends when the ingress acknowledges the request. Each cell has the p50 and the p99 in ms.

| Proposals | Upload | From there to the verified receipt |
|---|---|---|
| Single | 6; 25 | 150; 266 |
| Single, new client | 12; 49 | 151; 321 |
| Burst of 100 or more, busiest client, whose connections are open | 38; 97 | 183; 270 |
| The same, other clients | 41; 125 | 187; 315 |
| The same, new client | 69; 143 | 174; 346 |

- **Half of a burst's extra 72 ms is the client's CPU time.** It leaves at about 2.5 proposals per ms, which is about 3 ms of the eight virtual CPUs for each. The busiest client opens no connections and is only 3 ms faster, so handshakes are not the cause. Its windows exceed a whole burst.
- **The other half is in the cluster.** It is the same in each quarter of a burst, 182 to 188 ms, so it looks like longer rounds and not like a queue at the ingress. A burst of 200 is 10 CPU-seconds of work for 256 cores, of which a third are idle.
- **A single proposal spends about 6 ms before its ingress**, of which 2 ms are a round trip and about 2 ms the client's work. The receipt's 43 signatures take 0.7 ms.
- The p99 was 322 ms. With a quarter of each upload subtracted it is 309, with half 297, and with all of it 278. That is an upper bound of the gain, because a faster burst also hits the cluster harder.
- Two pairs of overlapping bursts made up a third of the slowest 1%.

### Changes

The machine was busy, and runs of one build differed by up to a factor of three. So one process scanned the same 1,800 bundles with the old and the new code in alternating groups of 12. The table has the median ratio of two such runs.

| Change | Its own gain |
|---|---|
| The pass that indexes a text also finds its rare symbols, which replaces up to 30 searches. A keyword's candidate costs one comparison. A digest in JSON is not examined as a group | 0.88 and 0.89 of the time. In separate processes, `BenchmarkScanProposal/typical` went from 1,661, 1,039, 942 to 1,072, 801, 832 µs |
| The rule for Terraform objects needs one of five literals | To 0.83 and 0.83 |
| A call grows its stack once, while that is shallow | Copying stacks fell from 5.8% to 3.0% of a generator's profile, in one run each |
| A new client's burst scans while it waits for its first hint | **None shown.** The upload p50 of a burst of 60 on loopback was 96, 41, 69 ms before and 113, 65, 53 ms after, on a busy machine. It needs a real round trip, where the table above bounds it by 28 ms |

The old and the new scan gave the same result and counted the same work for 150,000 generated texts, of which 100,209 had a finding, and in 179,000 runs of a fuzzer. After the second change, 40,000 of those texts were compared again. That change lowers the counted work near its keywords, so fewer items are refused as too costly.

For the whole generator, the old and the new build ran at the same time against one cluster, so that both had the same neighbors. Each sent 40 proposals per second for 20 s with its own seed, a rate at which first connections weigh more than usual.

| Build | CPU-ms per proposal |
|---|---|
| Before | 6.75, 6.74, 6.03 |
| All changes | 5.93, 5.64, 5.35 |
| All but the stack's | 6.70, 6.52, 5.70 |

The last row suggests a larger gain from the stack than the profile does. The seeds differ, so we trust only the total of 11% to 16%.

On the VMs, the mean over the generators was 4.5 CPU-ms in a run of 75 s and 4.1 in one of 125 s, both before these changes. A run of 65 s with the first and the third had 4.8, from 3.3 to 6.0 by generator.
The hosts differ by more than the gain, and no pair of runs alternated there. **So the target of 4.5 is not shown to hold, and the aim of 3.5 is missed.** Only the busiest client, whose connections and checkpoints serve many proposals, takes 3.1 to 3.3.

### What failed, and what stands in the way

| Option | Result |
|---|---|
| The filter for groups skips those that other symbols of base64 enclose, which halves its iterations | Built, and equal to the naive search. 0.87 and 0.82 of the time, against 0.83 and 0.83 without it. Removed |
| Vector instructions | Not built. The passes over all bytes are only a quarter of the scan, so assembly could save a computed 8% of a client's time |
| One cache of checkpoints for the process | Still not built. It would save an estimated 0.3 ms per proposal in the generator, and nothing in a real client |

A typical bundle has 34 KB of new text with about 1,000 candidates for a keyword, 870 for a group, and 1,000 decodings of digests and their neighbors. Each takes 30 to 200 ns. No function has over a tenth of the scan, and the scan is about 30% of the client.
Another factor of two needs a scan that decodes less, such as one that takes 64 hexadecimal digits for a digest. That would no longer find the same secrets.

### A deadline in the queue for scans

In a run whose generator was starved of CPU time, calls with a timeout of 3 s returned after 13 s. A submission waited for its scan without regard to its context, and each expired one still had to take and return both slots. It now leaves the queue at its deadline.
