# Faults after the hard cases

The third independent check of version 6, by a model that wrote none of the code. [The second](faults-after-the-redesigns.md) preceded the calls across epochs, the refunded attempts,
the snapshots over many blocks, the skipped members and the new window of admission.
No run showed a lost or forked entry, a wrong commit, a second decision or a further draw. The findings:

- **[V6-300](../bugs/v6-300-repeated-dissent-without-rationale.md), fixed.** A dissent that outlasted its epoch could lose its rationale (run 3).
- **[V6-301](../bugs/v6-301-policy-compiled-in-each-call.md), fixed.** A restarted agent on a slow host compiled its policy hundreds of times (run 17).
- **[V6-302](../bugs/v6-302-chaos-fault-during-a-handover.md), open.** `declog chaos` fails if a kill spans the end of a handover (run 25).
- **A revoked client still gets the receipts of its waiting submissions** (runs 6 and 24). They are its own escalations with the reason `revoked`, and follow the revocation in the log.
  The promise says that such a client "reads nothing that follows its revocation". We changed neither, and did not compare release 0.5.

## Promises at risk

| Change | What it could break | Runs |
|---|---|---|
| Replayed calls | One decision for each key; one claimant; a detached proposal is decided; at most one execution by a gateway | 2, 12, 13, 15, 16, 19 to 22 |
| Connections that outlast an epoch | No read after a revocation or a redaction | 6, 24 |
| Refunded attempts | No second draw; a dissent is never replaced; every vote has its text | 3, 5, 18 |
| Snapshots over many blocks, the lookahead | No fork and no loss after a restore | 2, 4, 20, 26 |
| Skipped members | Each lineage's minimum and veto | 7, 23 |
| Admission | Priority, rate limits, and commits within 10 s of a heal | 11 |
| The spool, resignations, relays | The same 10 s, and durable evidence | 14, 27 |
| Protocol versions | Data of release 0.5 opens whole | 8 to 10 |

## Method

Up to five runs shared four virtual CPUs of a busy host, so times are upper bounds. Judges made no errors, except in `declog chaos` and where a run says so.

The load of a scripted run has valid and harmful proposals, one harmful change under many keys, requests that two clients send and then repeat, detached submissions, and two claimants for one commit.
A follower reads along. The checker compares every answer with the final log. It verifies the certificates, evidence and texts of a sample of 29 to 263 entries, except in runs 15, 18 and 19.

It reported each of ten alterations of a recorded history, one for each of its rules. It also reported the commits over a lineage's dissent in a trial with four validators, where the minimums are 0.

Small clusters never use relays, and rarely skip a member or need several blocks for a snapshot. Runs marked *altered* therefore had a build with 4 proposals in a chunk instead of 1,024,
and with relays from 4 peers and at any size. In half of its attempts with a panel, the ingress also skipped a random quarter of the validators, as a liar could.

A *storm* changes the epoch 6 to 14 times. Most faults come within 0.5 s of the epoch's end, and the others while it drains:
a kill of some, most or all validators or the leader, SIGTERM to all, empty data directories, a pause, halves, or a pause over two epochs. Judges take 2 to 4 s.

## Runs

Runs 1 to 4 and 6 to 10 had de5f1f87, and the others main from 473ec26a to 5c6692c1, or the fix under test. "Held" means that the checker found nothing.

| | Validators, rate | Faults | Result |
|---|---|---|---|
| 1 | 12, 15/s, uneven agents | `chaos` for 150 s with seed 15535164, and a liar | All 17 requirements held |
| 2 | 7, 12/s, altered | Storm with seed 101 | Held: 1,885 entries in 14 epochs. At most 5.3 s to a commit |
| 3 | 4, 8/s, 9 s | One judge rejects at once, and endorses after a restart: in the drain, over the end, with all others, and twice | No rejection became an endorsement. With an empty disk, the control, 32 of 32 did. **101 repeated rejections had no text** |
| 4 | 4, 110/s, 22 to 28 s | With up to 3,100 pending: kills, an empty disk that is killed again, a kill of all in the drain, an empty disk at the end | Held: 8,096 entries. At most 106 s for a decision |
| 5 | As run 3, with the fix | The first three restarts | Held. All 607 texts were readable |
| 6 | 4, 10/s, 4 to 5 s | Revocations with, during and after a change, and beside a paused validator, with followers and long polls open. Redactions in a drain: alone, beside a paused validator, before a kill of all | No poll or follower got an entry after its revocation. None of 368 probes got redacted evidence. 15 own receipts, see above |
| 7 | 16 in four lineages with panels of 12, 8/s, altered | One to three late members of a lineage, a liar that endorses all, kills, partitions and two changes | Held. All 285 harmful changes that only one lineage saw, and all 123 valid ones that one lineage rejected, escalated. No commit missed a minimum |
| 8 to 10 | 4, 15/s, 4 to 8 s | Upgrade from 0.5 after SIGKILL: in a drain, at the epoch's end, and with a second kill after 0.6 s. Then a change with an empty disk | Held: 949, 834 and 599 entries, and `audit` passed. The first commit took 11.5, 3.6 and 6.2 s, which includes a judge's time |
| 11 | 4, 216/s for a capacity of about 65/s | Groups with a priority, a rate limit and neither. Two changes, a killed leader, halves, a kill of all, a pause | Held. No call of the priority group failed, and its median was 0.9 s. The group with a limit of 2/s got 1.94/s |
| 12 | 7, two gateways, 0.6 s | 16 changes, some with kills; partitions; killed, stopped or paused gateways. **By an error in the setup**, the MCP server did not start | 213 executions, none twice or without a claim |
| 13 | The same, with MCP | 10 changes, kills, partitions and governance actions | 320 executions, likewise |
| 14 | 12, 3/s of 1.2 MB, 12 to 15 s | A liar that corrupts transfers, truncated spools, a change, and the loss of a data directory with its store | Held: 146 entries. Only four validators had a spool, and three reads of it failed |
| 15 | 7, 11/s | Two replacements with kills at the end. One client and the follower list only the two that depart | Held: 2,328 entries, with no failed call. **By an error in the script**, the rotation of keys was refused |
| 16 | 13, 6/s, altered | Storm with seed 102, and a liar with three random behaviours in each epoch | Held: 1,244 entries in 15 epochs. **The first commit took 15.8 s** after three empty disks, and 10.4 s after a kill of all. Rounds took 0.5 s in the former, beside runs 12 and 15 |
| 17 | 4, 12/s, altered, race detector | Storm with seed 103 | **No entry for 30 s**, and 95 s for a change. Ended to read the stacks |
| 18 | 4, of which two reject | A client leaves its dropped proposal and uses new keys; also after a kill of all with an empty disk; or retries it; or has none | Three draws in each of the four, counting the dropped one |
| 19 | As run 15 | With the rotation of two keys, and a kill of one of those validators | Held: 532 entries |
| 20 | As run 17, with the fix | The same seed | Held: 1,926 entries in 11 epochs, and no data race. **11.4 s** to a commit after a kill of all, in that slow build |
| 21 | 13, 6/s | Run 16's three empty disks and its liar, six times | Held. At most 0.7 s to a commit, so we attribute the 15.8 s to the load of the host |
| 22 | 12, 15/s, uneven agents | `chaos` with seed 1913113666: a replacement, a kill of all, an empty disk, a revocation. It ran last, and mostly alone | All 17 held. At most 5.0 s to a commit |
| 23 | As run 7, unaltered | Another seed | Held: 236 vetoes and 127 dissents escalated. We did not count the skips |
| 24 | As run 6 | After the further pacing of reads | The same: 468 probes, and 20 own receipts |
| 25 | As run 22, altered | Seed 2831212642, two replacements, beside run 26 | **`commits-resume` failed**, because of V6-302. The other 16 held. Gaps reached 10 s |
| 26 | As run 4, altered | The same | Held: 7,265 entries, with 11 restores from a snapshot of several blocks |
| 27 | 7, 20/s, instant, altered | Eight leaders that are stopped for 70% of the time, with killed, paused or cut-off successors, or a change | Held. The longest gap was 0.6 s. 1,291 rounds had relays |

In runs 7, 16, 21 and 23 some sampled votes had no text. In the last three all were the liar's, and run 7 printed only the first four, which were too.
Two validators logged an error for a write that a change or a stop had canceled: one to the object store, and one of the watermark.

## Not checked

- A loss of unsynced writes, more than 16 validators, and relays or skips at their real thresholds under faults.
- A retry before another panel or judge version, and a dropped proposal whose retry comes after 2 minutes.
- A leader that withholds dissents on purpose to get a dropped proposal. The simulator has such leaders.
- Priorities in the ingress's queue for each connection: the load's clients shared one identity for their connections.
- Rolling upgrades between later versions, emergency authorizations, external signers, the JavaScript client, the Kubernetes webhook and Terraform.
- The client's check of admission before its scan, its shared pins and its paced reads, except as part of every load.
