# Analytics and candidates come from a Parquet export

## Problem

`redact` read every manifest, and `recount` every entry. Extrapolated to three years at the peak load, that takes 16 years and 645 days. No command answered a question over many entries.

## Options

| Option | Result |
|---|---|
| Index the item digests in each validator's archive | Rejected on paper. An entry has about 22 items, so the index would grow from tens to hundreds of bytes per entry, 64 times |
| A query language in the validators | Rejected. Existing engines read Parquet |
| One directory for each table | A crash between the three renames leaves votes without their decisions, and a resumed export with another range duplicates them |
| One directory for each range, with all three tables | Chosen. One rename publishes it, and the names are the only state. Parallel exports and gaps need no further code |

The commands read from the log whatever the export lacks, so a gap costs time and never an entry.

A recount's candidates cannot be "the commits that the lineage endorsed", because that is nearly all. The export has each tally as two bitmaps, and the command evaluates the rule on them. It takes each distinct rule from one verified decision.

## Measurements

All ran on two CPUs of a busy machine.

| Case | Result |
|---|---|
| Candidates among 1e7 synthetic commits with 22 items each (`BenchmarkCandidates`, mean of three, files just written) | `redact` 0.19 s, `recount` 5.1 s. For 1e6: 0.03 and 0.37 s. Extrapolated to 1e8: 2 and 51 s |
| Size, for 4,000 real entries of 8 validators | 862 bytes per entry, of which the items take 760 |
| Export of those, with the validators on the same CPUs | 253 entries/s. The exporter took 0.6 CPU-ms per entry; the validators' reads of single manifests set the rate |
| `redact` on that log, without and with the export | 23.9 s; 0.64 s |
| The library | The program grew from 63 to 73 MB, with the other changes of this release. Its start went from 17.6 to 20.0 ms |

## Wrong guesses

- Fetching each candidate by its index made a recount *slower* than the scan, 3.1 s against 0.7 s, because 17% of the commits were candidates. A receipt costs as much as 24 consecutive entries, so dense candidates are now read as a range.
- Parquet has checksums for pages, but not for Bloom filters. A zeroed filter would have hidden an entry from a redaction without an error. The decisions file now has their checksum, which also binds the two files together.

## A redaction of any size

One action lists 1,000 entries. The command now signs as many actions as it needs, the latest entries first, because the submission of a draft checks that nothing later remains.
The ledger still keeps about 80 bytes for each listed entry in its snapshots, so millions of entries remain impractical.

## A sampled audit

If `n` random entries verify, then with 99% confidence at most `1 - 0.01^(1/n)` of all would fail. Sampling without replacement only lowers the true bound. Redacted and expired entries do not count toward `n`.
