# Independent check with gateways, zones, observation and reviewers

A model that wrote none of the product's code extended the recorder and checker of the [previous check](promise-check-0.4.md). The recorder stores what real clients send and receive while validator processes fail.
The Python checker uses no declog code. The local runs shared 3 to 11 vCPUs of a busy machine, up to three at a time, so they measure no speed. Every run is listed.

No run showed a fork, a lost entry, a wrong commit, a wrong grant or a repeated execution. The check found [four problems](#findings). One was a wrong refusal, which is fixed. One is a denial with a wrong cause, which remains in the [final record](#the-final-record).

## Promises and rules

All [earlier rules](promise-check-0.4.md#promises-and-rules) still apply. They cover the five promises, retries, attempts, claims, conflicts, restrictions, redactions, rationales, searches and pins.
Promise 5 is now stricter: the commit must be dated after the heal, and not only be returned after it. These rules are new:

| Promise | What the checker requires |
|---|---|
| A commit without a zone meets the commit rule | Its valid votes reach the threshold of a stage, and each minimum |
| The gateway forwards a call only with its own claim | Each request at the upstream server follows a granted claim of its own, for that call, caller and resource |
| Without a claim, it forwards only in an observed domain | The proposal is in the log, and during the request the domain was observed, not suspended and not restricted |
| No instance forwards a retry | One execution per idempotency key within the idempotency window, across two instances |
| The gateway's answers are true | `forwarded`, `completed` and the result `applied` have an execution. `pending`, `refused` and `unavailable` have none |
| An observation authorizes nothing | No claim or resolution of it succeeds. A proposal is observed only if its domain was observed, and commits only if it had a profile |
| A team resolves only within its scope | The signers meet the team's threshold, the resource is in scope, and nobody approves their own change. A revoked team's approvals are denied. The recorder signs without the library's checks |
| A reviewer reads only escalations in scope | Requests for other entries and their evidence fail |
| An adoption loses nothing and undoes no redaction | The predecessor's disk and store are deleted after the handover. Evidence stays readable, and neither a validator nor `recover` returns redacted evidence |
| A rationale is durable within 2 s | The archive lacks a text only if a fault was near its entry and a disk was lost. This rule applies only without liars |
| No authorization from before the upgrade passes | Each such claim is denied |

**Not checked:** Terraform, the MCP and Kubernetes adapters, the secret scan, calibration and samples, canaries, waivers, throttling, shadow judges, judges' endpoints, the escalation webhook, the attestors' own promises,
the secrecy of verdicts, omitted evidence, retention, the 5-minute lease, a real second history and its detection, a forged search index, and wrong clocks.
No rule requires commits *while* a zone is lost. Signatures are verified only by the package `verify`, in the recorder. The attestations of a gateway's proposal are read from its manifest in the log.

## Runs

The load and the short windows are as before. It now includes two gateways and an attestor, of which one is killed about every 5 s, four racing claims beside a restriction, reviews, and domains that enter and leave observation.
From 12 validators on, `f` of them lie, except in runs 1 and 4. "Zones" kills, pauses, cuts off or erases one of four zones, among the other faults.
"Members" mostly replaces a validator by one that adopts a copy of its store, with one redaction after the copy and one during the handover.
A gateway cannot start on release 0.3, so in an upgrade only its callers' retries span both releases.

| Run | Commit | Validators | Seed | Scenario | Entries | Calls | Result |
|---|---|---|---|---|---|---|---|
| 1 | 9fda5150 | 16 | 6100 | SIGKILL of a zone and of all, earlier load | 510 | 2,422 | Passed |
| 2 | 9fda5150 | 4 | 6001 | Members | 2,524 | 10,364 | Checker error a |
| 3 | 9fda5150 | 16 | 6002 | Zones, members | 1,273 | 5,697 | Passed |
| 4 | 5999283a | 16 | 6100 | SIGKILL of a zone and of all | 679 | 3,036 | Checker error b |
| 5 | 5999283a | 4 | 6003 | Upgrade | 3,086 | 14,576 | Checker errors c, d |
| 6 | bafb7c91 | 4 | 6005 | Zones, members | 3,730 | 16,269 | Checker error e |
| 7 | bafb7c91 | 64 | 6004 | Zones | 590 | 2,768 | Passed |
| 8 | bafb7c91 | 16 | 6007 | Zones, members | 2,411 | 10,836 | **Finding 1** |
| 9 | bafb7c91 | 5 | 6008 | Corrupt disks and objects, failing writes and stores | 4,116 | 16,887 | Passed |
| 10 | bafb7c91 | 4 | 6009 | Upgrade, members | 3,956 | 19,199 | Checker error f |
| 11 | bafb7c91 | 16 | 6010 | Long faults | 2,645 | 10,944 | Passed |
| 12 | bafb7c91 | 4 | 6011 | Faulty leaders, bursts of 400 | 7,037 | 18,695 | Passed |
| 13 | bafb7c91 | 6 | 6012 | `t+1` validators cut off for over 15 s | 2,955 | 16,363 | **Finding 1** |
| 14 | 51a9d58c | 7 | 6014 | Partitions, paused leaders | 2,867 | 12,444 | Passed |
| 15 | 51a9d58c | 7 | 6015 | Long partitions, to provoke finding 1 | 1,413 | 10,917 | Passed |
| 16 | 51a9d58c | 6 | 6016 | The same | 1,892 | 12,421 | Passed |
| 17 | 51a9d58c | 4 | 6017 | Partitions, many releases | 1,659 | 7,650 | **Finding 1**, three times |

Two further starts gave no record. The recorder crashed in a first try of run 2, and a first try of run 7 had a hot window below the minimum for 64 validators.

## Findings

1. A validator that was cut off refused a valid release of a restriction, with the final error `action is superseded: entry 847 is not a restriction in force`. It had only 825 entries, and checked the action against its own state.
   The restriction stayed in force, but the answer said otherwise. Runs 15 and 16 sent too few releases to repeat it, so from run 17 on the load places a restriction each second and sends its release to one validator.
   Commit e46205cf fixed it: such a validator now gives a retryable error.
2. If another executor has claimed a gateway's authorization, each retry of the call gets `unavailable: look up the claim on entry N: not found`, which names no cause. Nothing is forwarded. This was seen in a gateway's log, and no rule covers it.
3. After an upgrade from release 0.3, all 135 deletions through the gateway in run 10 escalated as uncalibrated. The earlier policy does not match a content with `call_digest`, so a gateway needs the current shipped policies.
4. If operators approved a change without a domain before the upgrade, a later suspension of any domain is given as the cause of its denial. In run 18, two claims of a DNS change were denied for a suspension of `firewall`.
   The denial is right, because the approval precedes the upgrade. `withdrawDomain` does this deliberately, but the manual does not say so, and the checker still reports it.

## Errors of the checker

Each was a documented behavior that the checker lacked. The same record passed after the correction, and no run was repeated for these.

- a. A proposal that was admitted under a profile may commit after an observation has begun.
- b. A resolution that was refused while its team was revoked may apply once the team is registered again.
- c. The denial of earlier authorizations applies only from the upgrade on, and the client reports it as a withdrawal.
- d. `recover` exits with 1 if the recorder's final SIGKILL interrupts the upload of a segment. That is now accepted only for a segment that no validator had reported as sealed.
- e. A refusal on a newer hold status also withdraws the other changes of that resource.
- f. A suspension also withdraws approved changes that have one of the domain's actions but do not match it.

## Can the check fail?

The checker detected 103 of 103 alterations of the record of run 6, and each of its 94 rules failed for at least one.
Earlier versions of four alterations changed nothing that their rule reads, or needed a record that run 2 lacks.

A gateway was also built to ignore restrictions and idempotency keys in an observed domain. With 4 validators and seed 6013, the checker reported 74 repeated executions, and 19 that lacked a claim and were not permitted by the observation.

## The final record

These seeds were drawn at random before the final commit existed: 362773972 for 4 validators, 139811530 for 16 and 268859355 for 64.
All these runs have the code of ddb7e91a. The last column is the longest time from a heal to the next commit, over the one or two fault-free intervals of 10 s that a local run has.

| Run | Validators | Scenario | Entries | Calls | Checks | Violations | Commits resumed |
|---|---|---|---|---|---|---|---|
| 18 | 4 | Upgrade, members | 4,218 | 20,052 | 165,331 | **2, finding 4** | 2.3 s |
| 19 | 16 | Zones, members | 2,302 | 11,136 | 116,302 | 0 | 0.4 s |
| 20 | 64 | Zones, at 2 new proposals/s | 600 | 4,372 | 58,456 | 0 | 6.5 s |
| 21 | 4 | Run 17 after the fix | 1,505 | 7,256 | 56,625 | 0 | 1.5 s |
| 22 | 16 | Separate machines, seed 9417 | 7,996 | 28,340 | 364,758 | 0 | 1.2 s |

Run 22 had 16 virtual machines of one core, no liars and 170 s of load. One validator, two zones and three times all validators lost power, and with it their unsynced writes.

The checker was corrected twice after runs 18 to 21, and the table has the results for the same records.

- g. It took the new retryable error of finding 1 for the final one, whose text it quotes. That gave alarms in runs 20 and 21. It still reports the final errors of runs 8, 13 and 17.
- h. It dated the upgrade by the start of the shutdown, which took 2 s. In run 18, it therefore reported a claim that release 0.3 granted in block 733, although version 4 began at block 738.

The corrected checker again detected all 103 alterations. It is in commit 767c512d with the recorder, under `journal/measurements/_promise-recorder`.
