# Independent check of the promises of release 0.4

A model that wrote none of the redesigns recorded what real clients sent and received while validator processes failed, and checked each record against the promises.
All runs shared 7 vCPUs of a busy machine, usually two or three at a time, so they measure no speed. Every run is listed.

No run showed a fork, a lost entry, a wrong commit or a wrong grant. Three bugs in error handling were found and fixed. One run, with more than `t` lost disks, lost one entry's evidence.

## Promises and rules

| Promise | What the checker requires |
|---|---|
| A commit has a certificate and is never lost | Its votes reach the threshold and each minimum, a quorum stored it, and each observed entry is in every honest validator's final log. Sampled evidence is unchanged and readable at the end, and `recover` succeeds |
| No fork | Each observed checkpoint is a prefix of the final log |
| Reads are gap-free and in order | That, and searches, lists and `not_found` agree with the final log |
| Nothing uncalibrated or over a budget commits | No uncalibrated, unsupported or harmful proposal commits, nor one of a suspended domain or a revoked client |
| Commits resume within 10 s | A new commit is returned in each fault-free interval of 10 s |
| A retry returns the first decision | One entry per proposal and action, also across the upgrade. A healthy cluster gives each repeated request a final answer |
| No second draw | No commit or refusal follows the allowed number of refusals within the cooldown |
| One claimant, and none after a withdrawal or a conflict | Each grant and denial agrees with a model that uses the attestations that clients sent, not the validators' summary |
| A restriction blocks its changes | No commit, approval, grant or pass while it is in force. Each refusal names a covering one |
| Leases | No evidence or rationale is served 5 s after its redaction, or after the reader's revocation |
| Rationales are durable | A text that was once reported as durable stays readable, at every validator |
| A pin accepts one history | No client reports a fork of this single history, and clients with old pins get answers |

Not checked: Terraform, the secret scan, calibration, canaries, waivers, the secrecy of verdicts before finalization, omitted evidence, the 2 s until a rationale is durable,
the 5-minute lease of entries, a pin against a real second history, and wrong clocks. SIGKILL drops no unsynced write.

## `declog chaos`

The seeds were drawn at random. Each run held all 17 rules.

| Commit | Validators | Rate and duration | Seed |
|---|---|---|---|
| ef9b05d7 | 16 | 40/s, 60 s | 364988162, 442529027, 15043919 |
| ef9b05d7 | 64 | 5/s, 45 s | 938133777 |
| c55df425 | 16 | 40/s, 60 s | 862850912 |

## Recorded histories

The recorder and its Python checker are not in this repository, and the checker uses no declog code. A run has 60 to 120 s of load: 8 to 15 new proposals per second,
and about 6 deletions per second of 30 unevenly chosen buckets that hold each other's backups, with claims, results, retries, reads and governance actions.
The windows are short: 16 s for idempotency, 30 s for execution and 8 MiB of hot data. From 12 validators on, one lies.

The usual faults overlap: SIGKILL of some or all, pauses, crash loops, partitions, empty and old disks, and lost or corrupt safety files. The usual actions include restrictions, withdrawals, redactions, revocations and epoch changes.
"Upgrade" starts on release 0.3 and kills all validators under load. "Members" adds, removes and replaces validators and rotates keys. "Mass restores" gives all but `t+1` validators old or empty disks at once.

| Run | Commit | Validators | Seed | Scenario | Entries | Calls | Result |
|---|---|---|---|---|---|---|---|
| 1 | ef9b05d7 | 7 | 4101 | Long faults | 2,812 | 12,754 | Checker error a |
| 2 | ef9b05d7 | 4 | 4102 | Upgrade | 3,316 | 13,115 | Checker errors a, b |
| 3 | ef9b05d7 | 12 | 4103 | Members | 2,703 | 12,992 | **Bug 1** |
| 4 | ef9b05d7 | 5 | 4104 | Upgrade, members | 3,746 | 16,827 | Passed |
| 5 | ef9b05d7 | 4 | 4105 | Lost disks, many epochs | 2,788 | 13,255 | Passed |
| 6 | c7b0bb2b | 7 | 4106 | `t` down, the others erased in turn | 739 | 9,837 | Checker error c |
| 7 | c7b0bb2b | 4 | 4107 | Retention of 45 s, long faults | 1,631 | 11,808 | Checker error c |
| 8 | c7b0bb2b | 5 | 4108 | Corrupt disks, failing writes and stores | 3,208 | 16,362 | Checker error c |
| 9 | fbf138be | 4 | 4109 | Retention of 45 s, members | 3,405 | 13,424 | **Bugs 2 and 3**, checker error d |
| 10 | fbf138be | 12 | 4110 | Upgrade, long faults | 2,593 | 13,389 | Passed |
| 11 | fbf138be | 7 | 4111 | 10 mass restores, many epochs | 2,587 | 12,333 | **Error in the manual** |
| 12 | e8b24557 | 4 | 4112 | Upgrade, members, 1 mass restore | 3,502 | 15,552 | Passed |
| 13 | e8b24557 | 13 | 4113 | Partitions, pauses, many revocations | 3,101 | 16,587 | Passed |
| 14 | 2b4adfb6 | 4 | 4109 | Run 9 after the fixes | 3,428 | 13,640 | Checker error c |
| 15 | 2b4adfb6 | 12 | 4103 | Run 3 after the fixes | 3,260 | 15,684 | Checker error c |
| 16 | b4eb0c40 | 6 | 4115 | `t+1` validators cut off for over 15 s | 1,291 | 9,126 | Passed |
| 17 | b4eb0c40 | 7 | 4117 | Upgrade, members | 2,844 | 12,679 | Passed |
| 18 | c55df425 | 7 | 4118 | 6 mass restores, many epochs | 2,338 | 11,510 | **Evidence lost, beyond the promise** |

A seed fixes the random choices, but a run does not replay exactly. So the evidence for each fix is its test, which failed without it.

### Bugs

1. A second withdrawal of one authorization never got an answer once the first had left the store's index. The ledger's rejection reached the client as `unavailable`, and the search of the archive looked only for the same action.
   The refusal now names the first withdrawal (`TestSecondWithdrawalNamesTheArchivedFirstOne`).
2. That fix missed the cause: a rejection became final only if the search found the superseding entry. After retention had deleted it, which only a simulation's short retention allows, clients still retried until their timeout.
   A rejection as superseded is now final once the search has covered the rejecting block (`TestActionThatADeletedEntrySupersedesIsRefused`).
3. A revoked client that had missed key rotations got `verification failed` without the cause. It cannot authenticate the servers, so the error stays, but it now says that they refuse its key.
   The same code took a validator that restarted during the discovery of epochs for a forged one. That case, found by reading, is now retried (`TestUnknownServerKeyIsFinalUnlessTheDiscoveryOfEpochsWasInterrupted`).

In run 11, a claim without a result still blocked another after 83 s, where the manual allowed two windows of 30 s. The log had stalled for about 54 s of that time, and the window runs on the steady clock. That is the safe direction, so the manual now says so.

In run 18, four of seven disks (`t` is 2) were replaced 1 to 2 s after entry 1552 committed. Six validators had stored its shards, among them all four. The seventh had just restarted and still reported missing shards.
Two shards remained, and three are needed. The entry survived, five validators report it in `lost_evidence`, and `recover` exits with 1. The manual states this bound; the scenario did not wait until the surviving validators had all shards.

In run 7, the log stopped for about 28 s and 42 s while one of four validators had lost its safety file and another was down. That is the documented limit, and commits resumed once the faults ended.

### Errors of the checker

After each correction, the same record was checked again, and that violation was gone. No run was repeated for these.

- a. It did not know that an approval is refused under a restriction. It now requires that the named restriction is in force and covers the change.
- b. It took release 0.3's answer for a report of durability, although there only the author serves an unsealed text.
- c. The attempt limit was per client from c7b0bb2b to 2b4adfb6, and the checker had the shared limit. The shared limit is back, and held in runs 1 to 5 and 16 to 18.
  Runs 6 to 8 also tested few conflicts, because a stricter policy refused the recorder's backups until they depended on their location's parent.
- d. A pin that is older than the retention period is refused with a clear cause. One more alarm of run 9 remains: a repeated approval whose entry was deleted was refused because of a later restriction, which is a true answer.

### Can the check fail?

The checker detected 29 of 29 alterations of the record of run 17. On run 1 it detected 28, because that record predates the calls that the last alteration changes.

A build with an evidence lease of 5 minutes **passed** on 4 validators with random partitions (seed 4114), so that scenario said little about leases. There, a minority that is cut off from a quorum is too small to decode evidence.
With 2 of 6 validators cut off for over 15 s (seed 4115), that build served redacted content 41 times in 870 reads. The real build, in run 16, did so 0 times in 839.
Neither run of that build violated the rule on revocations, so only an altered record shows that this rule can fail.

The recorder and its checker are in commit 74b5f5f8, under `journal/measurements/_promise-recorder`.

## Second check

Another model repeated the check after irrevocable blocks, the client's single retry loop, shared rationale digests, read barriers and the new rollback. Two or three jobs usually shared 3 vCPUs.
No run showed a fork, a lost entry, a wrong commit or a wrong grant. The review of the code found that [lost disks could revoke an irrevocable block](../decisions/irrevocable-blocks.md#lost-disks), which is fixed from 3d7ec714 on.
The same model wrote that fix, and no other has checked it. Clients cannot observe a revocation, so these runs do not test it.

The extended recorder is in commit fc616c6e. It adds bursts, and "muted leader": all others ignore the leader, which may then have to roll back. Reads must now fail from the receipt of a redaction or revocation on, not 5 s later.
Runs 22 to 32 had the admission controller that 4d172b32 removed, so only run 33 has the final code.

| Run | Commit | Validators | Seed | Scenario | Entries | Calls | Result |
|---|---|---|---|---|---|---|---|
| 19 | 91b28b73 | 7 | 5119 | Long faults | 1,588 | 8,447 | Passed |
| 20 | 91b28b73 | 4 | 5120 | Upgrade, members | 2,293 | 9,946 | Checker errors e, f |
| 21 | 91b28b73 | 12 | 5121 | Members | 1,403 | 7,666 | Passed |
| 22 | 3d7ec714 | 4 | 5122 | Bursts of 1,500 | 5,035 | 13,497 | **A reader lagged by over 8 s** |
| 23 | 3d7ec714 | 7 | 5123 | Members, bursts of 40 | 2,213 | 9,764 | Passed |
| 24 | 3d7ec714 | 6 | 5124 | `t+1` validators cut off for over 15 s | 1,353 | 8,327 | Passed |
| 25 | e1d6d0da | 4 | 5122 | Run 22 without a second cluster, to find the cause | 11,419 | 20,628 | Passed |
| 26 | e1d6d0da | 7 | 5126 | Paused and killed leaders, empty disks | 3,602 | 11,877 | Passed, but no rollback occurred |
| 27 | f748d92c | 7 | 5127 | Link delay | | | Did not start: the kernel has no netem |
| 28 | f748d92c | 4 | 5128 | Bursts of 1,500 | 9,186 | 18,822 | Passed |
| 29 | f748d92c | 4 | 5129 | Muted leaders: 6 rollbacks | 3,638 | 11,963 | Passed |
| 30 | f748d92c | 7 | 5130 | Upgrade, members | 2,775 | 11,091 | Passed |
| 31 | 8fe77d90 | 12 | 5131 | Members, bursts of 20 | 1,285 | 6,350 | Checker error g |
| 32 | 8fe77d90 | 4 | 5132 | Muted leaders, lost disks, bursts of 400: 1 rollback | 3,545 | 9,156 | Passed |
| 33 | 1ec8f863 | 4 | 5133 | Muted leaders, lost disks, bursts of 400 | 4,574 | 12,379 | Passed |

In run 22, `FollowLog` had 3,371 of about 4,400 entries at the end of the load, all correct. The likely cause is that the recorder itself lacked CPU time, beside run 23 on the same vCPUs.
Even without a second cluster, its sleep of 100 ms took up to 4.2 s during a burst. In run 28, `declog log --follow` in its own process kept up. That does not prove the cause.

In runs 22 and 28, three sampled rationales were lost with their author's disk, which was erased within about a second of their entries. Nobody had been told that they were durable.

The checker lacked three documented rules. Each record passed once they were added.

- e. After an upgrade, earlier authorizations and their claims without results cause [denials](../../docs/operations/earlier-releases.md#earlier-authorizations).
- f. A redaction is refused until all validators have reported the conversion of their rationales. The checker requires that it was not yet applied, and that the refusal ends.
- g. One confirmed citation makes a rejection valid.

The changed checker detected the first 18 alterations of the record of run 23. The script then stopped, because that record has no denial of the kind that the next one alters.

`declog chaos` held all 17 rules with 12 validators at 20/s: seed 770413 at 3d7ec714 for 60 s, and seed 881207 at 8fe77d90 for 45 s.
The simulator passed 400 seeds from 731000 at 91b28b73, 500 from 732000 at 3d7ec714 and 500 from 733000 at 8fe77d90, and a quarter as many with panels.
