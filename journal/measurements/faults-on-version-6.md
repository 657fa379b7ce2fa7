# Faults on real processes with protocol version 6

An independent check of the new data plane, by a model that wrote none of its code. No run showed a lost or forked entry, a wrong commit,
a failed verification or a vote without its text. One wrong answer was found and fixed (V6-31).
A [handover can stop commits](#a-handover-during-a-partial-partition) until a partial partition heals. The [last section](#not-checked) lists the gaps.

## Method

All validators and clients of a run shared five virtual CPUs on a busy host. In most samples 23 to 57% of their time was stolen, so times are upper bounds, and small differences mean nothing.
The disk was briefly full during run 6. Sixteen seeds were drawn before the first run, and late runs reuse some. No run was repeated because it failed, except after an error in its script.

- **Load and record.** `declog chaos` records what clients send and receive, and checks 17 requirements. Scripts added their own faults to its history. Where the log changes epochs, the load is `declog bench`.
- **Faults.** SIGKILL and SIGSTOP, deleted or restored data directories, and nftables rules between pairs of validators.
- **Texts.** `chaos` reads no rationales, so a separate program did. For each sampled entry it requires a digest for every endorsement and rejection.
  It reads each text from a random validator other than its author, and compares it with the signed digest. It takes entries with repeated votes and escalations first, and samples the rest until its time ends.
- **Archive.** Scripted runs with simulated judges have segments of 512 KiB and a hot window of 48 MiB, except run 9.

## Promises and results

| Promise | Runs | Result |
|---|---|---|
| No lost or forked entry, and no wrong commit | All with `chaos` or `audit` | No violation |
| Commits resume within 10 s after a heal | 1, 2, 4, 7, 11, 15, 18, 21 | At most 5.2 s, and 6.6 s in the overloaded run 2. **Run 18 is inconclusive** after ten empty disks |
| Every vote has a text that another validator serves | 3 to 7, 9, 11, 13, 16 to 19, 21 | All were read and matched, mostly with `t` validators stopped |
| That holds after eviction, a restart, the loss of every disk in turn, and the author's departure | 4, 7, 9, 17 | The same |
| No evidence, text or ciphertext after a redaction | 6 | None was served. None of 8,683 served ballots with inline texts had its ciphertexts |
| A paused validator serves no revoked key | 6, 8, 14 | None was served. A cut-off one served entries, as P12 documents |
| Entries are readable without a quorum | 6 | In 10 ms from 3 of 8 validators. Evidence needed `--read-only`, as documented |
| A log of release 0.5 continues after SIGKILL | 3, 13 | All entries passed `audit`, from a receipt of before the upgrade |
| A client of 0.5 works, or is told to upgrade | 3, 13 | As documented. `rationale` of a new entry and 1 of 2,400 receipts needed the upgrade |
| Memory does not grow with slow judges | 16 | The largest anonymous memory was 291 MiB after 1 minute, and 261 MiB at the end |

## Runs

"Texts" counts the reads from another validator than the author. A *star* is a partition in which each voter reaches only the leader.

| | Commit, seed | Validators, rate | Faults | Result |
|---|---|---|---|---|
| 1 | bd69fa27, 631054904 | 16, 60/s | 15 seeded faults of `chaos`, and one liar | Passed. Longest gap 2.5 s |
| 2 | 9cac6a46, 545488712 | 4, 150/s | 7 seeded faults | **Inconclusive for speed.** It shared the CPUs with runs 3 and 4, and 18,266 of 37,301 submissions timed out. The recorder alone took a core. No requirement was violated |
| 3 | 0.5, then 9cac6a46; 235107928 | 8, 80/s | Upgrade after SIGKILL, under `chaos` of 0.5 | Gap 2.4 s. 4,599 texts around the upgrade, and 5,842 entries audited. **The history was not checked:** the old recorder was still reading after 30 s, and the script ended it. Some submissions from the outage took 37 s |
| 4 | 9cac6a46, 924505573 | 8, 80/s | Star for 12 s; two voters that reach only the leader; killed and paused leader; kill of all; two empty disks; halves for 12 s | Passed. In the star, 658 decisions and a gap of 2.0 s. First new decision at most 2.2 s after a heal, but the backlog of the halves took up to 32 s. 3,514 texts |
| 5 | 4387510c, 353115938 | 8, 60/s | Four epoch changes: plain, with a voter that reaches only the leader, with a paused one, and with a killed leader | 99.94% of the valid proposals committed. Gap 2.6 s. 5,547 texts around the changes |
| 6 | ae393951, 901801837 | 8, 30/s | Nine redactions and revocations beside a paused, cut-off or restarted validator; then no quorum | See above. 3,249 texts from three read-only validators, of which 119 were **wrongly marked as not durable** (V6-31). A first attempt ended with an error in the script |
| 7 | ae393951, 733243298 | 8, 60/s | Two voters reach only the leader, so that their votes are deferred. Then they get empty or old disks, or the leader or all are killed. Short pauses of leaders | Passed. Gap 2.6 s. 6,809 texts. `history_complete` twice took 12 s |
| 8 | ae393951, 1025427037 | 8, 40/s | 13 revocations beside a paused or cut-off validator, or one that returns with an old disk | Nothing was served after a receipt. The command waits 5 s for the silent validator, so most faults lasted 6 s; run 14 shortens them |
| 9 | ae393951, 668121941 | 8, 70/s | Every data directory deleted, two at a time, within 18 s | 99.98% committed. Each pair was complete after at most 4.5 s. 6,920 texts |
| 10 | ae393951, 416002645 | 8, 30/s | Kill of all, and three return read-only | Reproduces V6-31 for 51 of 2,008 texts |
| 11 | ae393951, 670684856 | 9, 6/s | Agents with random texts, 30% of them 20 to 60 KB, on unattested evidence. Star, empty disks after deferred votes, kill of all, two paused leaders, halves | 3,348 texts, all of the log, and none truncated. 19 cases were judged twice with different texts. In the star, 15 decisions in 15 s. The last 77 submissions hit the documented limit of 128 failed proposals, so **the heal of the halves was not measured**. A first attempt found no threshold |
| 12 | ae393951 and 0.5, 247897709 | 16, 30/s | [Faulty leaders](#faulty-leaders) | |
| 13 | 0.5, then bbac2f31; 470437848 | 8, 60/s | Upgrade after SIGKILL, with judges of up to 1.5 s and two voters that reach only the leader | Gap 3.9 s. 5,562 texts. 570 escalations, about the share of the deletion domain, which awaits its new policy |
| 14 | bbac2f31, 1014287907 | 8, 40/s | 14 revocations beside a pause or partition of 0.3 to 1.4 s | Every later read was denied |
| 15 | bbac2f31, 100303496 | 16, 40/s | A liar with five behaviors against rationales; killed and paused leaders, a replacement, kill of all | Passed. 4.4 s from the restart of all to a commit |
| 16 | bbac2f31, 416002645 | 8, 100/s | `uneven-judges` for 200 s | All valid proposals committed; p50 3.0 to 3.2 s in each interval of 40 s. 1,442 texts |
| 17 | bbac2f31, 988005840 | 8, 60/s | Three replacements in 17 s. Then the departed validators and two others are paused | 99.97% committed. `declog rationale`, which asks the author first, read all 5,171 texts of 676 entries, 497 of them by departed authors |
| 18 | c8fb9d25, 631054904 | 32, 20/s | As run 4, with ten voters and ten empty disks | `chaos` passed. 5.2 s from the restart of all to a commit. **No commit in the 8 s between the return of the empty disks and the next fault**; three of those validators logged the end of their recovery after 8 to 10 s. In the star, 43 decisions for 351 submissions. 1,760 texts |
| 19 | c8fb9d25, 416002645 | 8, 30/s | As run 10, after the fix | All 2,323 texts are marked as durable |
| 20 | c8fb9d25 and 0.5, 631054904 | 32, 20/s | Ten empty disks alone, twice with each build in turn, as a control for run 18 | The log resumed growing 4 to 7 s after the restart with version 6, and 7 to 10 s with 0.5. The longest gap, which includes the deletion and 2 s of downtime, was 9.6 and 9.0 s against 8.1 and 8.0 s |
| 21 | c8fb9d25, 545488712 | 4, 70/s | As run 4, with one voter and one empty disk | Passed. At most 0.8 s after a heal. **No commit for the last 7.8 s of the star.** 2,711 texts |

## A handover during a partial partition

In run 21, the leader of the star logged `resigning, because this host loses more time than most`, with a lost share of 0.127. Commits stopped at that moment.
No validator entered the next term until the heal, 7.7 s later, presumably because no other one could reach a quorum. Commits resumed 0.3 s after the heal.
That breaks no promise, since a partition may delay commits. But the leader had kept committing, so the handover turned a slow cluster into a stopped one.
It was seen once, and has no test. A leader could resign only if its successor reaches a quorum, or resume if no term follows.

## Faulty leaders

The longest commit gap of `declog bench --validators 16 --rate 30 --duration 20s --scenario NAME`, with the two builds in turn.

| Scenario | Version 6 | Release 0.5 |
|---|---|---|
| `leader-killed` | 411 ms | 710 ms |
| `leader-paused` | 768 ms | 780 ms |
| `leader-equivocates` | 968 ms | 790 ms |
| `leader-delays` | 1,354 ms | 957 ms |

Run 11 shared the CPUs during the last two rows. In the first three, both builds missed `passes_gate`, because over 1% of the valid proposals did not commit. V5-172 documents that for 16 validators.

## Not checked

- More than 32 validators, and so batches that span several blocks. A rate above 150/s.
- Relays. Only runs 18 and 20 could have used them, and neither recorded whether it did.
- A loss of unsynced writes. SIGKILL drops none.
- The ingress's trust in a client's scan for secrets, and receipts of a second history.
- The known stalls of the README. The kills of all validators here are far smaller than that of L25.
- Growth of memory over more than 200 s.
