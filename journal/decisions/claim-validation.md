# A claim validates its evidence

## The problem

A review ran the shipped policies on a real cluster, with judges that made no error. Two buckets were deleted although each held the other's backup.
A commit passed the gate after the log had refused the same change on its owner's denial and a corrupt backup. Nothing could express a legal hold,
and the only way to withdraw one commit was a harmful label, of which eight took a domain to 27 of the 30 bits that suspend it.
The cause is that each change is judged alone, on evidence that its proposer chooses, and that the ledger sees no evidence.

## The decision

A change is an optimistic transaction. Its attestations name what it reads, it writes its resource, and claims are the serial order. Only reads are validated, against earlier writes.

| Question | Chosen | Rejected, by reasoning unless a number is given |
|---|---|---|
| How does the ledger learn the dependencies? | The ingress puts a summary in the attempt, and the checkers that already have the manifest recompute it. It needs no round and no signature | In the signed proposal: it changes proposal IDs across the upgrade, and every client must compute it |
| What does an attestation read? | Only what it names. `RESOURCE#PART` separates independent changes of one resource | Its own resource, implicitly: the resource with a tenth of the load would deny nearly every claim |
| Within one claim | Deny cycles. Any acyclic claim equals separate claims in some order | Deny each read of a write: a plan with a public and a private rule fails. Exempt any shared item: four rules could share the rule set from *before* the plan, so the attestor must opt in with `describes_result` |
| What does the ledger keep per authorization? | The resource, the dependencies and their times, until the change is applied | Only a hash, with the data in the claim: a claim of 10,000 entries would have about 700 KB, and existing claim requests have no such data |
| Old writes | The latest write of up to 8.4 million keys, and the time of the newest forgotten one | All writes of 72 hours: 518 million at peak load. A hashed table of times: its false conflicts grow with the age of the evidence |
| A restricted proposal | It is judged, and a commit becomes an escalation. Pending proposals get no new state | Escalating at the admission saves judge calls, but needs a second path for pending proposals and hides refusals |

## Wrong guesses

- **Judges cite the corrupt backup.** They do not: an item that fails its predicate gives a rejection without an item, exactly as if the proposer had omitted it. The unit tests passed, and the first script on a real cluster failed.
  Counting every such rejection would let a client withdraw another's commit with the approval of a different change. So an unmet obligation counts only if its item is about the resource, and a denial must be cited.
  A predicate that compares the whole `change.content` marks the other kind. That test is textual, so a custom policy that compares members one by one should require `single_use`.
  If a judge finds no support instead of citing a denial, the commit stays claimable.
- **Reading a part implies writing it.** A client with any valid change of the resource could then copy another's item into its bundle and block that change. A part is now written only through an item that endorsers cite for an applicable obligation.
- **Ledger time dates a result.** It stands still while a leader orders few ballots, so a write could precede evidence that was read before it. The expiry of the holder's signature shows the holder's clock, and the later of both counts.
- **Restoring is rare.** Each rollback of an orphaned block restores the ledger. Rebuilding maps of all writes made that slow, even in shards on all cores. Writes are now in sorted pages that a restore uses in place, behind a journal of at most 524,288 records.

## Cost

`BenchmarkConflictState` gives one validator's state after an hour at 2,000 commits/s, each with a single-use approval, on 10,000 resources. It ran once per row, on 4 cores of a busy machine. Before this change, an authorization took 5 bytes, or 36 MB an hour.

| Design | Each commit is | Heap | Snapshot | Added time per claim | Restore |
|---|---|---|---|---|---|
| Maps of all writes, and a resource name in each record | Never claimed | 594 MB | 534 MB | | 0.4 s |
| | Claimed, without a result | 790 MB | 534 MB | 3 to 4 µs | 8.2 s; 2.6 s with 256 shards on all cores |
| | Claimed and applied | 484 MB | 327 MB | 4 to 6 µs | 2.3 s; 0.7 s with shards |
| Chosen: sorted pages, and each name once per chunk | Never claimed | 314 MB | 296 MB | | 0.2 s |
| | Claimed, without a result | 489 MB | 433 MB | 7 µs | 0.4 s |
| | Claimed and applied | 213 MB | 185 MB | 14 µs | 0.2 s |

The last three rows ran at the same time. Pages cost CPU time and disk writes: by computation, a full history at peak load gives snapshots about 1.2 MB of new pages per second.

So the state is bounded, but grows for the first 60 to 70 minutes at peak load, and is not small. That misses the goal of flat memory.
Snapshots share the unchanged buckets. At that load the key limit also makes single-use approvals older than 70 minutes fail with a request for new evidence.

A decision with its claim costs 37 CPU-ms on 64 validators, or 580 µs on each, so the added time per claim is 1.2 to 2.4% by computation. No round is added.
End-to-end runs on the busy machine are too noisy to confirm a limit of 3%. Each row has four alternating pairs of `declog bench --validators 8 --gates`, with revision 4 of the policies and the first design.

| Load | CPU-ms per decision before | After | Commits claimed after |
|---|---|---|---|
| 150/s for 12 s | 17.4, 17.1, 18.4, 17.3 | 17.8, 17.1, 16.5, 18.1 | All 6,811 |
| 300/s for 15 s; all runs overloaded, with a p99 of 6 to 19 s | 11.3, 14.0, 11.9, 11.5 | 9.5, 14.5, 13.9, 13.1 | All 17,088 |

The median grew by 1% in the first row and by 15% in the second. The reference load on 64 validators was not measured.

In availability, a claim without a result blocks the changes that depend on it for one to two execution windows.

The mechanism is new, so it removes almost nothing. Its own files add 1,677 lines, without tests and generated code.
