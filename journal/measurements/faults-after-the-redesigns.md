# Faults after the redesigns of version 6

The second independent check, by a model that wrote none of the code. [The first](faults-on-version-6.md) preceded the spool, the salt, the window of admission, the frozen ledger and the shared rebuild.
Within the fault bounds, no run showed a lost or forked entry, a wrong commit, a vote without its text or a leak. Two bugs of the spool were found:

- **V6-190, fixed.** Only the ingress spooled incompressible evidence (runs 4, 8 and 10).
- **[V6-191](../bugs/v6-191-unreadable-spool.md), fixed.** A bundle that was unreadable in the spool was not fetched again (runs 12 to 14).

## Method

Up to three runs shared three virtual CPUs on a busy host, so times are upper bounds. Runs 14 to 16 shared eight.

- `declog chaos` and the recorder of the first check verify their own histories. The seeds were drawn beforehand.
- Scripted runs are not seeded. Their load records each receipt and a hash of its evidence. One proposal in 12 is harmful, and the judges make no errors.
- Afterwards a *sweep* compares every receipt with the log. For a random sample, it verifies the full certificate and compares the evidence.
  It requires a digest for each endorsement and rejection, and reads each text from another validator than its author.
- Scripted runs have 512 MiB of `memory_bytes`, and hot windows so small that a third or more of the entries come from the archive, except in runs 10 to 14.
- The spool's files have no names, so they were altered through `/proc/PID/fd`.

## Runs

| | Commit | Validators, rate, judges | Faults | Result |
|---|---|---|---|---|
| 1 | 4769e2da | 12, 20/s, instant | 13 faults of `chaos` with seed 620228886, and a liar | All 17 requirements held. At most 4.2 s from a heal to a commit |
| 2 | 0.5, then 787d2c8b | 4, 12/s, up to 0.8 s | Upgrade after SIGKILL and 11 further faults of the recorder, with seed 850211677 | **2 of 134 rules failed**, see [below](#the-failed-rules-of-run-2). 1,525 entries |
| 3 | 4769e2da | 4, 6/s, 12 to 20 s | Those of run 4. **By an error in the script**, every open file of all validators was truncated or overwritten | That is beyond `t`. All 668 receipts matched the log. The evidence of 20 entries was lost, and `status` listed them. The sweep timed out on those |
| 4 | 787d2c8b | 4, 6/s, 12 to 20 s | Killed and paused leader, destroyed spools, halves, an empty disk, kill of all | All 649 were decided as expected, in at most 44 s. 250 bundles and 739 texts. Few bundles were in the readers' spools |
| 5 | 0.5, then 787d2c8b | 4 | [Redactions](#the-salt) | The JavaScript client lacked its packages, and then had an error in the script. The third run, on 740c45f3, covered all ways |
| 6 | 787d2c8b | 7, 8/s, instant | An empty store, whose rebuild was interrupted by a killed and a paused peer and a kill of the receiver. Then a store with every object corrupt beside one with a peer's shards. Then a damaged store without its data directory | All 840 were decided as expected. The objects were identical again after 9, 22 and 19 s. 200 bundles and 1,144 texts. `recover` verified all 840 from three repaired stores |
| 7 | 0.5, then 787d2c8b | 7, 7/s, 2 to 5 s | SIGKILL with 30 pending proposals, and the upgrade. A killed leader. Then two empty data directories: one beside 46 forged objects with valid checksums, one with an empty store. A peer and a receiver were killed meanwhile | All 576 were decided as expected, the first 4.6 s after the upgrade. All 92 objects were identical after 30 s, and no poll showed both validators complete before that. 250 bundles and 1,222 texts. `audit` passed on 150. `recover` verified all 576 from three stores, of which two were the repaired ones |
| 8 | 740c45f3 | 4, 5/s, 25 to 30 s | The ingress's spool destroyed, one disk full for 12 s, then pause and kill of all | All 337 were decided as expected, in at most 71 s. The full validator was ready again within 8 s, without a restart. 120 bundles and 348 texts |
| 9 | 740c45f3 | 12, 15/s, medians of 0.6 to 3 s | 13 faults of `chaos` with seed 657473756, and a liar | All 17 held. At most 4.4 s to a commit. All 905 bundles came from the archive. The end of the last fault, `flip-lineage`, took 110 s |
| 10 | 740c45f3 | 4, 5/s, agents of 25 to 30 s | Destroyed spools, killed leader | All 185 were decided as expected. With 113 pending, the ingress's spool had 61 MiB, and the others none |
| 11 | 740c45f3 | 4, 6/s, agents of 15 s | Compressible evidence from here on. One spool of 32 MiB truncated | All 77 were decided as expected, in at most 16.7 s |
| 12 | 740c45f3 | As run 10 | As run 10, with 55 MiB in each spool | **77 of 181 had no decision within 100 s.** The others passed the sweep |
| 13 | 740c45f3 | As run 11 | All spools truncated. After 40 s, all validators restarted in turn | **43 of 77 stayed pending**, also 22 s after the restarts |
| 14 | e3723850 | As run 11, with a deadline of 30 s | All spools truncated | **48 of 77 had no decision within 100 s**, over three deadlines |
| 15 | e3723850 | 12, 10/s, up to 0.8 s | 8 faults of the recorder with seed 21400415, and a liar | **1 of 132 rules failed**, in 1 of 6 cases: `explain` showed no withdrawal for a commit that was applied (entry 415) before its domain was suspended (591). The command omits that on purpose, and the rule does not allow for it. 2,084 entries, and at most 1 s to a commit |
| 16 | e3723850 | 4 | Two killed, then `submit --collect --timeout 24s` | It ended after 24 s, which confirms the fix of V6-10 |

Admission reopened by itself after every fault. Apart from runs 12 to 14, no scripted submission ended with an error.

### The failed rules of run 2

- The script did not tell the recorder where the JavaScript verifier is, so that check did not run.
- Validators of 0.5 refused 108 submissions with "the proposal's signature does not verify", all before the upgrade. The recorder sends a third of its requests as the plain result of `SignRequest`, which has a salt.
  `Submit` omits the salt for such validators, but `SignRequest` and `--print-request` ask none. The upgrade steps now say so.

The recorder's attestor lacks the `[[store]]` that release 0.6 requires, so the gateways were not exercised, here or in run 15.

## The salt

Each entry had one item of its own, which was then redacted. The reader had the whole evidence with its attestations, the texts' digests, the certificates, and every file of all four validators.
It derived a key from no salt, from zeros, and from each of the 1.8 million 32-byte windows in that data that had at least three bytes above 127. It then searched the files for the tag of a ciphertext under that key.

| Submitted by | Texts found | Control: with the salt from the client's key |
|---|---|---|
| The command: a commit, a refusal and `--detach` | 0 | 4 of 4 each |
| JSON from `--print-request`; the JavaScript client | 0 | 4 of 4 each |
| The command of 0.5, and its JSON, both without a salt | 0 | Not applicable: the ingress drew it |
| Release 0.5, before the upgrade | 4 of 4 without a salt, as documented | |

No validator served evidence or a text: not with the entry's index, with that of an unredacted entry, or without one. A request whose salt was removed got `invalid_argument`.
The check did not decode shards, since `t+1` disks restore the evidence by design. It did not use the protocol between validators.

## Not checked

- A loss of unsynced writes, more than 12 validators, relays, and rates above 20/s.
- The fix of V6-190 on real processes.
- Groups of clients, and a client's failover to members that it does not list.
- Liars beside bundles in the spool, or during a rebuild. Whether the killed peers of runs 6 and 7 were decoding a part at that moment.
- `audit` without running validators. `recover` made that check.
- The salts of proposals from the gateway and from Terraform plans, which use the Go client's `Submit`.
