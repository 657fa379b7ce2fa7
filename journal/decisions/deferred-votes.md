# Ordering a vote before its rationale is durable

## Problem

In release 0.5 a vote left its validator only after a finalized block had made its text durable. That took about 15 of a decision's 24 rounds, and a vote that could not wait lost its text, for one of seven causes.
Each acknowledgement also repeated its bundle's root or description, and the ledger searched candidates for it: 1.4% of a follower's CPU time at 2,000 proposals/s, with four bundles per author and second.
Version 6 has about ten times as many.

The ballot now announces the batch together with its votes, and the ledger counts them once the batch is durable. [The ledger's page](../../docs/internals/ledger.md#deferred-votes) has the rules.
On 64 VMs at 2,000/s, commit p50 and p99 were 601 and 1,147 ms without this part, authors and holders included. With it they were 167 and 413 ms under a leader on a quiet host, and 241 and 602 ms when that host lost 10% of its CPU time. Those are single runs.

## Choices

None of the rejected options was built, so they have reasons and no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Where a deferred vote lives | Its citations go into the vote table when it is ordered, and its bit into a second pair of bitmaps. Counting a block's votes on a proposal moves bits once | Keeping the statements with their batch: it retains whole blocks, and hides a liar's rejection from refutation. One table with a mask: each of dozens of uses of the table would count a deferred vote unless someone changed it. With two bitmaps, a use that nobody reviewed treats the vote as not yet ordered, as release 0.5 did |
| A batch's position | Height and offset in the block | Height and author. A slow leader puts several ballots of one author in a block, and the second batch would have had no position |
| Binding an acknowledgement to its chain | One digest of all announcements in the block. It needs no state, so a holder can acknowledge a block that it has not executed | A digest of the acknowledged roots, as for attempts: 2 KB of hashing for each ballot |
| Inline ciphertexts | They stay in the block, and the ledger ignores them. Blocks are already sealed, and redaction works through the key | A bundle that every validator derives: it puts the erasure code into the ledger, and a validator that catches up by snapshot cannot derive it |
| A rejection that forbids a commit and never becomes durable | The proposal escalates at its deadline with `UNRECORDED_DISSENT` | Counting it without its text: the entry would name a lost rationale. `DEADLINE`: verifiers derive the outcome from the entry's table, which gives a commit |
| Which ballot of a repeated vote a certificate has | The entry marks the voter in `repeated_by`, and the certificate has up to 16 ballots | The sequence of the applied ballot. The ledger would have to keep one for each vote, and a liar's repetition with other citations could leave the entry without a certificate |
| Unsealed bundles in snapshots | Append-only parts of 256 KiB, each hashed once | The list in the state: 25,000 to 45,000 messages to encode and hash in each snapshot |

## Wrong guesses

- **A grant of 4 KiB to each validator that a proposal asks.** It equals the old 2 KiB per entry only with panels of half the committee, and doubled the promised bound elsewhere. Every author now gets 2 KiB.
- **Inline ciphertexts need no protection, because they are encrypted.** The key comes from the evidence, and certificates carry ballots. A proposer could have read texts without the reader role, also after a redaction.
  The signature now covers a digest in their place. That makes a second valid form of the ballot, so a block must skip it, or a leader could count the votes and drop the texts.
- **Authors can see a deadline coming.** The votes of others can end a backlog in any block (V5-463). The deadline now waits 4 s for deferred votes, and authors predict nothing.
- **A deferred endorser still owes its verdict, like one that has not voted.** An author that loses its vote and then rejects can never repeat it. It then held a backlog open for ten deadlines, in 1 of 1,000 simulated seeds.
  It now owes one only in the grace period after an outage.
- **The end of the wait for deferred votes can stay in the snapshot once it has no effect.** It was omitted without deferred votes and written with a deferred abstention, so a restored ledger forked. The randomized test found it in its first run.
- **The ballot's reader takes any field number.** It read only tags of one byte, and field 16 has two. The decoder's fuzz seeds failed at once.

## What it costs

A commit's entry omits a rejection that was still deferred and within its budget, as release 0.5 omitted one that was still waiting for its text.
A liar whose valid rejection tips a budget can withhold its batch, and so turn an immediate escalation into one at the deadline.
For a repeated vote, a full certificate needs all blocks of the pending period, which adds to [HA6](../bugs/ha6-full-certificate-times-out.md).
