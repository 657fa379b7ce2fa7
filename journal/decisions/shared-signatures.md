# One signature for a ballot and a block vote

## Problem

In each round a follower verified 43 signatures of the certificate and 64 of the ballots, and each validator signed twice.
Signatures were 23% of an idle cluster's CPU time, and the ballots' checks came before the first verdict on a block's attempts.

## Options

| Option | Result |
|---|---|
| **The vote also covers the ballot's digest, which the certificate lists** | Chosen: 64 checks instead of 107, for 1,379 bytes in each certificate |
| Digests of 16 bytes (reasoned) | Half of those bytes, but clients choose much of a ballot, and a collision would take only 2^64 hashes |
| Followers infer the certificate from ballots that name the block (reasoned) | Receipts keep their size, but a follower would hand out, and lock on, signatures that it has not verified |
| Half-aggregated signatures in receipts (reasoned) | Receipts keep their size, but no library has it, and every verifier would need its own curve arithmetic |
| A cache of valid signatures in the verifier (reasoned) | Hidden state, which would also falsify benchmarks. A block brings its verified parent certificate anyway |

A ballot is valid or not by its own bytes. The certificate only saves the check of an identical key, message and signature, so a replica that replays blocks without it gets the same result.
A ballot without a vote, and a vote without a ballot, are signed as in version 1.

## Results

| | Before | After |
|---|---|---|
| 64 VMs of 4 cores at 2,000/s: from a decoded block to its verified ballots, median, first run on each of two sets of VMs | 2.2 ms | 1.3 ms |
| 64 idle validators on one busy machine, CPU-ms per second in the ballots' checks; in all checks | 214; 352 | 72; 173 |

## Cost

A receipt of a new log grows from 4.2 to 5.6 KB. **The largest now exceeds the goal of 12 KB**: in `access`, after three years at peak load and a change of every policy and profile,
it has 12.4 KB with the measured profile, and 13.3 KB with the 2.5 KB that the test allows for one.
