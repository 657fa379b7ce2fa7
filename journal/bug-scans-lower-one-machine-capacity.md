# The secret scans lowered the capacity of one machine

Found by the benchmark after the first fixes. A regression of the fix of P11. Partly fixed.

**Symptom.** 64 validators on 32 cores decided 530 to 900 of 1,000 proposals per second, where d22e779 decided all.

**Cause.** In a profile of 16 validators and their generator on 8 CPUs, the two scans of each bundle took 20% of the busy CPU time. Builds without single features gave these
latencies at 300/s on 6 CPUs of a busy machine. The fsyncs of P2 and P4 are within the noise.

| Build, after this fix | p50, ms | p99, ms |
|---|---|---|
| Complete | 179, 278, 323 | 1,021, 1,294, 1,538 |
| Without both fsyncs | 303 | 1,387 |
| Without both scans | 145 | 852 |
| Without all four | 134 | 890 |
| d22e779 | 114, 122, 131 | 582, 720, 793 |
| Complete, before this fix | 331, 378 | 1,438, 1,788 |

**Fix.** The scan reads the reference load at 74 MB/s instead of 36, and takes 10% of the busy CPU time. A hash table replaces the keyword automaton, digests are no longer decoded
as base64, and decoded bytes are tested without branches. An ingress encodes and scans a submission in one slot; with two, a whole burst was encoded before any of it left.
A client does not scan a repeated request again.

**What failed.** Yielding the CPU before each submission changed no latency. A comparison with 64 validators showed nothing: on an oversubscribed host, both versions decided under 200/s.

**Still open.** The rest is the cost of scanning twice. On an idle host, 6446a24 decided 979 to 1,000 of 1,000/s, at 2.3 to 2.8 times the p99 of d22e779.

**Tests.** `TestDigestsAreNotDecodedAsBase64`, `FuzzKeywordIndexMatchesNaiveSearch` and `TestRepeatedRequestIsNotScannedAgain`. The shared slot has no test.

**Cost.** One client can use only half of an ingress's cores for encoding.
