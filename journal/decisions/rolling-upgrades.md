# Rolling upgrades, with rollback

## Problem

An operator's trial upgraded 12 validators from 0.4 to 0.5, one every 5 s. Nothing committed for 25.9 s, and 26 of 201 requests failed. The first start of the new binary raised the version of its directory, so the old one refused it, although it had never joined.
One constant of the binary selected the version of blocks, snapshots, files and handshakes. Version 6 had to contain the whole mechanism, because the old release of a mixed cluster must order its own replacement.

## Options

| Option | Result |
|---|---|
| Peers negotiate the lowest version | Rejected by reasoning. The ledger's rules would change without a signature, and one restart could not be undone |
| Activate a version at a height | Rejected by reasoning. Every component would switch while it runs, with pending votes and batches of both versions |
| **The version belongs to the epoch** | Chosen. Its end already decides the pending proposals, certifies a snapshot and restarts the replicas. It costs one epoch proof in later certificates |

The finalization is a new operation instead of `set_protocol_version`. The frozen ledgers call the live package `governance`, so a changed rule for the old operation could have changed an old block's result. They decode with the schema of 0.5, which drops the new one.

A ballot has `max_version` only while that is above the epoch's version. So it costs nothing between upgrades, and a rollback withdraws the report with the next ballot.
A report counts only while its validator is responsive, because a stopped one may return with either binary.

## Unknown and later fields

| Option | Result |
|---|---|
| Compare `proto.Size` of the decoded message with its length | Rejected by reasoning. An unpacked repeated field is shorter than its canonical form, which hides an unknown field |
| Encode again, compare, and clear later fields by reflection | Rejected by reasoning. It allocates, and needs a second pass for enum values |
| **A table of each message's field numbers, checked on the bytes** | Chosen. Both releases build the same table for one version, and a fuzz test compares them. It allocates nothing |

The check takes 2.7 to 3.1 µs for a ballot with eight attempts. At first it ran on every ballot. `BenchmarkSteadyLoad/2000` then gave these times for decoding, in µs per proposal, in alternating runs on a busy machine:

| Without the check | With it |
|---|---|
| 5.9, 5.8, 6.7 | 6.5, 7.2, 7.8 |

That is about 40 µs of each round. But the decoder of ballots already refuses every field that its release does not know. So the check now runs only while the release is ahead of the epoch, and a fuzz test requires that it accepts whatever the decoder accepts.
Actions, claims and acknowledgements are always checked.

An ingress checks each submission too. Otherwise one client's later field would make every ledger skip that ingress's whole ballot.

## Proofs across versions

| Option | Result |
|---|---|
| Keep unknown fields when decoding a proof | Rejected by reasoning. Receipts are saved as JSON, which loses them |
| Carry the encoded membership as bytes | Rejected by reasoning. Clients of 0.5 could not read a proof, and the header would need the same |
| **Freeze the proof's messages, and add `extension` bytes to the membership and the checkpoint** | Chosen. Every verifier hashes them as they are, also from JSON |

The price is that a later parameter cannot be a field of `Parameters`. A test enforces that.

## Measurements

`BenchmarkRollingUpgrade` upgrades 16 validators, rolls them back, upgrades them again and finalizes: 48 restarts at 50 proposals/s, on 8 cores with the load generator.

| Run | Longest gap between commits | Failed requests | Valid proposals that escalated |
|---|---|---|---|
| An earlier commit, with the same steps | 1,069 ms | 0 of 2,215 | 15 of 1,892 |
| 1 | 413 ms | 0 of 1,740 | 7 of 1,488 |
| 2 | 426 ms | 0 of 1,467 | 11 of 1,257 |
| 3 | 469 ms | 0 of 2,193 | 23 of 1,878 |

The same load without a restart escalated 16 of 1,900, for the simulated judges' errors. Nothing was measured on separate machines.

`TestRollingUpgrade` has eight validators on 3 cores, and kills the leader during the finalization. Its longest gap was 0.7 to 1.2 s in seven runs, and 2.3 s on a much busier machine.
With the six mutants' clusters starting on the same 3 cores it was 9.3 s, so those now run afterwards. One overlay build serves all mutants, which an environment variable selects.

## What failed, and wrong guesses

- **The mutant of the peer message survived.** It converted a vote where the voter first sends it. The leader repeated its proposal, and the voter's second copy had the old form. The overlay now converts every vote.
- **The old binary recovers from its peers if it cannot read its records,** so progress alone could not detect the mutant of the disk. The test requires that its log reports no damage.
- **The scrub would have lowered the identity's version,** because it rewrote a damaged file with the common one. Reading the callers found that, not a test.
- **Old clients could not have read a later full certificate,** because the decoder of ballots is strict. For clients it now skips the fields after the last known one.
- **`--allow-missing` is less useful than the design expected.** A calibration sets most minimums so that exactly `f` members may lie. With 64 validators, `f` = 5 and minimums of 3, it refuses even one missing validator. With the minimums of 2 that panels give, it accepts one.
  The rule skips a lineage that misses nobody. Otherwise a minimum without that margin would refuse although the finalization does not affect it.

## Limits

- Until a release is tagged, both executables come from one source. The test proves the mechanism, and not yet a real change.
- A signed finalization that the ledger has refused stays valid until the next configuration change, so a faulty validator could order it once all have upgraded. The command therefore applies the ledger's rule before anybody signs.
- `--can-stop` reserves nothing, so two operators can each be told to stop a validator.
- No history of version 6 is recorded yet. Those of versions 2 to 5 run the same CEL library, and a list of its functions catches an addition, which no history would.
