# The time of a proposal

## Problem

Once retention has deleted a decision, validators cannot tell the retry of a proposal without a time from a new one ([V5-490](../bugs/v5-490-undated-proposal-decided-twice.md)). They must refuse it, so each caller needs a way to state a time.

The options were argued, and only the chosen ones were built. Nothing was timed.

## Where the time goes

| Option | Result |
|---|---|
| A timed key for the gateway | Instances and retries find each other's refusals, escalations and commits by the key. Each would get another one, and the ledger would have to keep the last decision of every execution ID |
| A signed time outside the proposal ID | Release 0.3 had it. Two attempts of one proposal could then have different bounds |
| **`Proposal.proposed_at_ms`, which the ID covers** | Chosen. The key stays as it is, and the retry bound is the latest of three times |

The gateway may use its clock, because a random request ID already makes each of its proposals unique, and the [execution ID](execution-ids.md) identifies the call. Its calls without an attestation thereby also stop searching the archive.
Terraform uses the reference time of its workspace for a change without an attestation.

## When validators refuse

| Option | Result |
|---|---|
| From the first block of version 6, with a default time in the command and the Go client | This was the plan. It opens two cases that are worse than the bug; see below |
| The same, with the time of genesis as the default | It behaves like the next option, except that it breaks other clients and changes the IDs of earlier requests |
| **From the first deletion, without a default** | Chosen. Until then the search covers the whole log, so no time is needed |

No default can be both stable and recent. One from the clock, or from a file's date, makes a rerun another proposal. Under a policy without attestors:

- a request that release 0.5 has committed would commit again after the upgrade, because its ID has changed;
- a retry after retention, which V5-49 made a refusal, would commit again.

The cost of the choice is that a caller without a time learns of the rule only at the first deletion. The error names the field.

## The upgrade

The rule is a check of the ingress and the checkers, so no ledger result changes. Votes do not depend on that check, so a proposal that is available at the upgrade is decided, and its retry gets that decision.
One that is not yet available in a log with deletions lacks its checks, and its retry gets the error. No validator has reported it as stored. This follows from the code, and has no test.
