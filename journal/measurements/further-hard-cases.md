# Further hard cases

## Method

The planned hard cases nearly held, so we tried legal traffic to which the data plane was not tuned. Each case ran for 5 s beside a steady client with 20 proposals of 2 KB per second.
Four or seven validators and the clients shared three CPUs of a busy machine, so latencies are noisy and exaggerate any cost. We screened by CPU profiles of all validators instead.
A throwaway program drove the cases through the Go client. `declog bench` cannot produce most of them, and none has run on 64 machines. A row is one run, unless it lists three.

## Proposals

Seven validators, and 20 proposals of the case per second. The times are CPU-ms of all validators in 6 s. The rounds take most of them, and differences below about 300 ms are noise.

| Case | Workers | Loop | Steady p50, ms | |
|---|---|---|---|---|
| The steady client alone | 1,050 | 1,060 | 121 | |
| 50 KB of audit records | 1,760 | 1,400 | 129 | The control |
| A change of 15 KB | 2,100 | 1,190 | 165 | Held |
| A change with 1,500 fields | 1,800 | 1,490 | 141 | Held; escalated |
| A resource of 490 segments | 1,730 | 1,380 | 129 | Held, but see [claims](#claims) |
| 250 items | 2,020 | 1,340 | 127 | Held |
| 250 attestations | **3,340** | 1,180 | 142 | V6-342 |
| 250 attested approvals | **4,320** | 1,170 | 260 | V6-342 |
| 60 dependencies | 1,560 | 1,190 | 133 | Held |
| 120 KB of random bytes | 1,960 | 1,210 | 136 | Held |
| Refused for a failed check; the same on one resource | 1,590; 1,630 | 1,420; 1,240 | 135; 132 | Held |
| Refused for a missing item | 1,610 | 1,140 | 133 | Held |
| Without a domain | 1,440 | 1,310 | 126 | Held; escalated |
| One change with ever new evidence | 1,820 | 1,400 | 128 | Held |
| One resource without dependencies, with a gate for each commit | 1,800 | 1,300 | 126 | Held |
| 650 duplicates of a decided proposal per second | 1,380 | 1,280 | 125 | Held |
| 40 proposals per second, each from a new client and connection | 1,410 | 1,250 | 122 | Held |

Then one client kept 64 proposals open on four validators:

| Case | Answers in 5 s | Execution of blocks, CPU-ms | Steady p50, ms | |
|---|---|---|---|---|
| 2 KB | 1,753 | 200 | 157 | The control |
| 250 attestations | 447 | 90 | **375** | V6-342 |
| Refused; the same on one resource | 1,854; 1,871 | 200; 210 | 143; 147 | Held |
| Without a domain | 5,257 | 130 | 146 | Held; 4,189 were throttled |
| A change of 15 KB | 627 | 100 | 165 | Held |
| A resource of 490 segments | 1,490 | 130 | 138 | Held |
| One change, beyond its attempt limit | 1,443 | **2,120** | 176 | V6-343 |

Each attempt of the last row searches the live authorizations for one that it could withdraw. That took 0.28 ms after about 2,200 commits, and 0.22 ms after 20,000. We had expected growth, but a chunk without the resource's name is skipped. A search ends at 16 MiB, which we did not reach.

With judges that each wrongly reject, abstain and cite wrongly in a tenth of the cases, 35% of such a flood did not commit. Seven validators then took 5.5 CPU-ms per answer, against 8.0 in a noisy control.

## Claims

**This was the worst case.** A claim needs no permit, and was charged only for its bytes, about two for each entry. But every validator validates each dependency of each entry on its loop, also for a retry.

| Case, before the changes | Result |
|---|---|
| One claim of 200 new entries per second, with its result | Held: steady p50 128 ms, and 140 ms with 60 dependencies each |
| Four retries per second of a claim of 1,000 entries with 60 dependencies each | At least 79 ms of each loop per claim. **Steady p50 3.9 s** |

| Change | Gain |
|---|---|
| The search for a cycle keeps only the reads of keys that the claim writes. It had built a map for every dependency, and looked each one up linearly | From 68% of a claim's time to 8%. A claim now takes 39 to 46 ms, mostly in cache misses of the key tables |
| The ledger estimates each claim's time. Every ingress charges the client for it at finality, and holds its further claims of several entries while it exceeds an eighth of the loop | Bounds the share. Not timed without the first change |

Four validators, 8 s, alternating:

| | Before | After |
|---|---|---|
| Steady p50, ms | 1,899, 2,654, 1,177 | 157, **653**, 141 |
| Validators' CPU-seconds | 17.2, 18.8, 15.9 | 9.9, 11.4, 10.3 |

Three further single runs after the changes had a steady p50 of 128, 240 and **846** ms. Two retries per second of 5,000 entries without dependencies took 9 µs per entry, with a steady p50 of 131 ms.

| Option | Result |
|---|---|
| A charge for each named entry | Built first. It overcharged claims of entries that do not exist, which are denied at once, and `TestClaimsOfOneClientLeaveRoomInAFullHotWindow` showed it. Only entries with a footprint now count in full |
| A charge at the claim's own ingress only | Not built. A client would have one share at each validator |
| Pacing claims of one entry too | Not built. Their bytes reflect their cost, and a gateway's calls would wait behind its plans |
| A limit in the ledger on a block's work for claims | Not built, because it is a rule of the protocol. **Only that would bound one claim, or a lying ingress** |

**Pacing does not shorten one claim** (V6-340). A change writes a key for each ancestor of its resource. One claim per second of 500 entries, whose resources had 490 segments, gave a steady p50 of 2.9 s in one run and of over 8 s, the timeout, in another. Both had the changes.
A client that sends different claims to many ingresses can also have one released at each, before the first is charged.

### A gate's lookup scanned the log

100 gates repeated their claims of one entry. Nearly two thirds of the validators' CPU time went to `Search`. Equal claims share an ID, so a search for one ignored the index, and decoded every entry from the decision to the end of the log.
`RecordResult` makes the same search, after the whole time that a pipeline takes. The page now ends at the indexed claim. It does not start there, because we could not rule out that the index names a later copy after a restore.

| Four validators, 8 s, alternating | Before | After |
|---|---|---|
| Retries answered | 1,307, 1,197, 1,341 | 2,121, 2,270, 2,730 |
| Steady p50, ms | 384, 412, 356 | 209, 185, 154 |

The second column also has the pacing of searches.

## Reads

One client kept 32 calls open on seven validators, before the changes. The cost is that of all validators, beyond the steady client's.

| Call | CPU-ms per call | Charged as | Steady p50, ms | Now |
|---|---|---|---|---|
| `Search` without a match | 34 | 0.15 ms | **1,118** | Paced |
| `Search` with 64 matches | 6.7 | Its response | 423 | Paced |
| A full certificate | 4.0 | Nothing | 175 | Paced |
| `GetEvidence` of 50 KB | 2.5 | Nothing | 145 | Paced |
| `ReadLog`, 48 calls of one client; of 12 | 4.8; 5.0 | Its response, by client | 348; 512 | Also paced together |
| `GetEvidenceBatch` of 5 MB | 72 | Nothing | 373 | V6-341 |
| `ReadBallots` of 256 blocks, on four validators | 10 in the handler | Nothing | 371 | V6-341 |
| `GetStatus`; `GetConfiguration` | 0.7; 0.3 | Nothing | 368; 233 | V6-341 |
| `ListEscalations` | 0.9 | Its response | 133 | Held |

The quota now counts the bytes that a read decodes and the shards that it pulls. A scan checks the quota again when it gets its slot, because thousands of calls could pass before the first was charged.
All clients share twice one client's rate. Each keeps a sixteenth of its own, which exceeds what a follower reads at the peak.

All calls went to one of four validators with 4,000 entries, for 8 s, alternating:

| | Before | After |
|---|---|---|
| `Search` without a match: that validator's CPU-seconds | 8.6, 8.3, 8.5 | 4.0, 4.3, 3.9 |
| Steady p50, ms | 555, 962, 1,940 | 153, 142, 194 |
| Searches answered | 340, 335, 310 | 129, 126, 130 |
| `ReadLog` of 12 clients: that validator's CPU-seconds | 5.9, 6.5, 6.7 | 4.5, 4.6, 4.0 |
| Steady p50, ms | 390, 402, 186 | 168, 194, 151 |
| Pages answered | 973, 1,236, 1,589 | 615, 647, 637 |

**The price is that a heavy reader is slower, also on an idle validator.** Three earlier pairs with the calls spread over all validators showed no gain, because the quotas of four validators exceed the three CPUs that they shared.
Two pairs with full certificates showed little: 5.5 and 5.6 against 4.8 and 4.9 CPU-seconds, with a factor of 2 instead of 3 for decoded bytes. The batches of an audit stay unpaced, since we could not measure what pacing would cost its target of 2,000 entries per second.

## Two scripts

| Script | Result |
|---|---|
| 2,000 readers beside 100 proposals per second | **Failed once**, before these changes: the writers' p99 rose from 445 to 6,236 ms, while the generator lagged by 331 ms and a decision took 18% more CPU time. It passed once after them, with 798 and 368 ms. Those reads are far below every quota, so we suspect the machine, but did not prove it. No run had further messages between validators |
| Bundles of 10 MB on a link of 100 Mbit/s | Passed: the slowest of 126 small proposals took 1.4 s. The three bundles caused 344 MiB of pushes and 171 MiB of pulls |

## Not tried

Long rationales, many domains, thousands of simultaneous connections, a whole audit, and one resource with dependencies between its changes.
