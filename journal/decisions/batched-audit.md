# An audit reads evidence in batches, and each ballot once

## Problem

`audit` and `export` must keep up with 2,000 entries/s, and did 139 and 379. Each entry was one request, with a read barrier and a retrieval of `t+1` shards.
For a full certificate, the validator also decoded every block in which the entry was pending, and both sides verified about 93 ballots, each of which backs many entries.

## Options

| Option | Result |
|---|---|
| More requests in flight | Not tried. The cost was CPU time: with 12 validators, 12 ms at the validators and 2.6 ms at the client for each audited entry |
| A response with many full certificates and shared ballots | Rejected on paper. With judges that take 60 s at peak load, the ballots of any 64 entries lie among those of 120,000, so each response would repeat them |
| Bundles by index, ballots by height, and a cache of ballots in the client | Chosen. Each byte is sent once, however long proposals are pending |
| Packed bundles in the response | Not built. It would save the validators' unpacking, 11% of their CPU time in an audit, but make a storage format part of the API |

## Design

A batch can only verify an entry. Whatever it leaves out or fails to prove is read singly, as before, so the proofs of redactions, lost evidence, retention and all error messages have one implementation.
A failed batch suspends batches for 30 s, for slow links and validators of earlier releases.

The blocks need no proof, because a full certificate has none either: a statement counts by its ballot's signature and the digest of its group's attempt IDs.
`VerifyWithPages` shares the checks of evidence, assertions and citations with `VerifyCertificate`, and the tests of full certificates assert that both agree.
The last entry of each batch is compared with its receipt, to detect a fork; before, each entry was.

Both procedures need the reader role and a read barrier, and are charged to the client's lease. A run of adjacent bundles ends before a redacted one, so peers withhold and meter it like any other read.
A block with an attempt of redacted evidence is left out, because the attempt has the fingerprints of its items.

## Measurements

64 validators and the client shared 32 cores of an AMD EPYC. The idle log had 14,706 typical entries of 51 KB, in segments of 2 MiB in local directories. Each figure is the median of three runs, including the start of the process.

| Command | Before | After |
|---|---|---|
| `audit --to 999` | 7.2 s (7.2 to 7.4) | 0.70 s (0.68 to 0.72) |
| `export --count 1000` | 2.6 s (2.5 to 2.8) | 0.40 s (0.38 to 0.45) |
| `audit` | Not run | **2,370 entries/s** (2,335 to 2,392) |
| `audit --parallel 128` | Not run | 3,980 entries/s (3,680 to 4,490) |
| `export` | Not run | **4,840 entries/s** (4,780 to 5,060) |
| Client's CPU time for an audited entry | 15 ms | 1.0 ms |

With 12 validators and the client on two CPUs of a busy machine, on an archive of release 0.3, `audit` went from 124 to 710 to 940 entries/s, and `export` from 207 to 1,440 to 1,830. The exported files were equal byte for byte.
The export shows what batches of evidence gain by themselves: the validators' CPU time fell from 8.1 to 0.8 to 1.1 ms per entry. The pages of ballots were not timed apart.

**Roofline.** On that small cluster the client takes 0.6 ms per entry: 27% for signatures, nearly all of attestors and clients, 11% for SHA-256, 15% for matching assertions, 8% for citations, and about 20% for the transfer.
One client core thus audits 1,000 to 1,700 entries/s, and 2,000 entries/s need 0.8 Gbit/s.

## Cost and what remains

- The change added 1284 lines and removed 66, without tests and generated code.
- A reader now sees all ballots with attempts or statements. Before, it saw only those that also backed some entry.
- `ballots` in an audit's result counts all statements on a proposal in the pages that were read, 5% more than the minimal certificates had with 64 validators.
- Unsealed bundles still take one pull for each shard. A validator that omits bundles or ballots slows those entries to the earlier rate.
- Not measured: S3 latency, an audit during the peak load, and its effect on commits.
