# The path from a caller to its ingress

## Problem

On 64 VMs of 4 cores at 2,000/s, the p99 was twice the p50, and nothing said which proposals were slow. `bench` now divides them into classes. Its first run:

| Class | Proposals | p50, ms | p99, ms | In the slowest 1% |
|---|---|---|---|---|
| Burst of 100 or more | 3,440 | 203 | 329 | 192 |
| Smaller burst | 1,095 | 160 | 322 | 16 |
| Single, within 100 ms after a large burst | 2,602 | 150 | 258 | 11 |
| Single, 200 KB or more | 232 | 129 | 222 | 0 |
| Single, new client | 1,008 | 119 | 209 | 2 |
| Other single | 14,404 | 107 | 194 | 8 |

Large bursts set the tail. The guess that large bundles and new clients do was wrong.

## Bursts

In a large burst, an upload reached its ingress about 50 ms after the scheduled time, and 90 ms at the 95th percentile. The receipt took another 130 ms.
Variants ran in turn on one set of 64 VMs, with `--duration 10s` and the seeds 11 and 12:

| Variant | p50 of large bursts, ms | p99 of all, ms | Validators' CPU-ms | Generators' CPU-ms | Lookups per 100 proposals |
|---|---|---|---|---|---|
| Before | 164, 181 | 217, 235 | 38.2, 38.2 | 4.0, 4.1 | 22, 27 |
| Merged writes, acknowledgements and a delayed second connection | 171, 190 | 215, 254 | 37.6, 37.3 | 4.2, 4.0 | 17, 19 |
| The same with 8 instead of 16 proposals per ingress | 166, 177 | 235, 225 | 38.0, 37.9 | 4.0, 3.8 | 15, 17 |
| The same with uploads compressed by S2 | 173, 169 | 236, 235 | 37.6, 37.4 | 4.5, 3.9 | 16, 17 |

No variant changed the latency by more than the runs differ. A second experiment alternated the variants from burst to burst in one run: 24 validator VMs, one generator
of 8 cores, no other load, and ten bursts of 250 per cell. The figures are the p50 and p90 of the time to the receipt, in ms.

| Variant | With open connections | Without |
|---|---|---|
| As shipped | 121, 142 | 142, 164 |
| The client does not merge writes | 107, 123 | 139, 161 |
| A: sign and encode only once the connection is ready | 109, 128 | 142, 161 |
| S2 | 117, 132 | 139, 152 |
| A with S2 | 107, 119 | 135, 151 |
| A with zstd, which the ingress does not reuse | 115, 137 | 135, 157 |
| A, omitting shared items that the ingress has (an upper bound: the client always knew) | 107, 131 | 130, 158 |
| A with S2 and omission | 109, 125 | 126, 145 |

New connections cost 20 to 30 ms, more than any variant saves. Fewer bytes gain at most 16 ms, because the client's CPU time binds as much as its link.
None of these prototypes was kept, and one request for several submissions was not built.
Merged writes do not shorten a burst, and may lengthen it by up to 14 ms. They stay for the validators' 2% of CPU time, of which their share was not isolated.

## Kept

| Change | Its own gain |
|---|---|
| Merged writes. `net/http` and `crypto/tls` write each frame and each 16 KiB record separately | 5.0 to 1.1 system calls per upload (`go test ./internal/net/rpc -run NONE -bench Coalescing`) |
| A new client opens its second connection only after 20 ms, and uploads on the first unless that validator is avoided | One handshake instead of two or three. One costs about 1.5 CPU-ms on each side of a loaded machine (estimated from a profile) |

Session resumption cannot help a process that lives for one call. ML-KEM is about a quarter of a handshake, and stays because evidence must remain secret for years.
The generator now hashes the evidence after the scheduled time, because that is the client's work. That adds 0.06 CPU-ms to each latency.

## Failover

A client could not tell a dead ingress from a working one until 1.5 times the time to storage had passed, plus 1 ms for each proposal of its burst.
The ingress now sends status 102 when it has read the request. Without it after a third of the time to storage, the client asks another validator, and uploads there
unless that one reports a slow cluster. An ingress that acknowledges and then stays silent gains nothing, because the regular hedge remains.
In virtual time, with 90 ms to storage, the hedge comes after 30 instead of 136 ms.

The first version treated a declined early hedge like any other, which doubled the delay: the same case then took 302 ms.

Fault p99 in ms on 32 VMs at 1,500/s, with `--table ROW --duration 10s`, in two runs each:

| Row | Without acknowledgements | With |
|---|---|---|
| `lossy-links` | 285, 268 | 202, 197 |
| `followers-paused` | 205, 199 | 198, 199 |
| `power-loss` | 3,353, 1,597 | 3,181, 2,156 |

Repeated uploads rose from 0.1 to 1.0% of the proposals to 0.6 to 1.2%. In `power-loss`, commits never paused for more than 36 ms. With four of 32 validators off
and two lying, some proposals probably lacked votes until the restart; that was not confirmed.
An earlier comparison on 64 VMs gave 311, 262 and 351 ms without, and 401, 557 and 341 ms with the first version. That version ran first on new VMs, and was already slower before each fault.

## Start of the CLI

`verify` had become three times slower than in format version 1. Half of the time went to subgroup checks of the 1,000 client keys of a `dev` cluster, which had 100 before.
Verifiers now validate a key or compile an expression at its first use. Validators and new configurations still validate everything at once.
On a loaded machine, `verify` of a log of 4 validators took 175, 172 and 172 ms before, and 77, 71 and 77 ms afterwards (means of ten, alternating; regular expressions also became lazy in between).
What remains is mostly the initialization of libraries and the JSON of genesis.
