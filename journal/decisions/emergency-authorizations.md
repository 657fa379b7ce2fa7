# Emergency authorizations

## Problem

A model tried release 0.5 as a new operator. During a provider's outage, one change took six improvised commands, and the suspension among them withdrew every team's authorizations. A freeze had to be released whole.
A refusal could not be overridden. Without a quorum nothing passed, not even the network repair that would restore it. Operators would bypass the log, which would then validate evidence against a state that no longer held.

## Decision

The authorization is a governance action, so drafts, `governance sign`, signature checks, receipts and the ordering of actions are reused. The data plane gains one nil check per entry without a decision, for the alert's metric.
A gateway without `emergency_directory` gains two nil checks per write. With it, a write costs three failed `open` calls.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is an executor? | A client and the random ID of one directory. The ID is stored among the records, so losing them makes another executor | **The client's name.** Gateway instances and CI runners share one key, so each could pass once. **A name in the configuration file:** instances share that file too |
| How does it pass once? | A synced temporary file, linked to the action ID's name | **`O_EXCL` and then a write:** a crash leaves a record that cannot be appended. **A lock:** it adds a state and protects nothing more |
| What is no deletion? | An allowlist: the shipped rule actions, and those that operators add to the signed configuration. A fixed list can never be added | **A denylist:** `db.drop` or a `tool.call` of `delete_file` would pass. **A field of the policy:** it changes the policy's digest, and costs a calibration. **A list at the gate:** the signers do not have it |
| Which operators does a gate trust? | Those of the highest configuration that more than `f` validators reported, confirmed by a quorum within 7 days | **The configuration in the draft.** Its chain of approvals starts at genesis, so `m` retired keys can forge one of any sequence. **Genesis:** it never learns of a removal |
| An append after the operators changed? | The action names its operators by digest, and every receipt already has all earlier sets. The ledger then also requires the executor's current key | **Only current operators:** the log would miss exactly the pass that a stale gate allowed. **Any earlier set alone:** `m` retired keys and one lying validator could block claims forever |
| When does the change take effect? | The entry is a granted claim with open writes, which an ordinary result closes | **The entry's time.** A gate appends before the change is applied, so evidence from between the two would count as fresh. **The expiry:** the ledger lowers future dates when it reads them |
| How does a gateway get the authorization? | Files named after the call | **A header:** a webhook's callers can attach none, and only the gateway can compute `call_digest` |
| What stops another instance? | The entry becomes the grant of the call's exclusive claim ID. A reachable log is claimed first | **Only the local record.** The call's first proposal commits after the outage, and a retry at another instance would forward it again |
| Who appends for a gate? | `emergency sync --follow`, which also keeps the operators current. `gate` and `record` try too | **A detached child of the gate:** no supervisor restarts it |

The ledger repeats none of the executor's checks of expiry, restrictions or the allowlist. The entry reports a fact, and refusing it would only hide that fact. The 89 days follow from the 90 for which the ledger remembers an action.
The alert reads a timestamp, because a counter that goes from absent to 1 in the restart that restores a quorum shows no increase.

The validity of 4 hours, the 7 days and the minute of clock skew are judgments, not measurements.

## Measured

`TestEmergencyAuthorization` kills all 4 validators on 2 cores, passes one change at a gate and one at a gateway, kills the gateway, and restarts everything. It compares each entry's ledger time with that of another client's first entry.
In four runs, the two entries came at -340 and 0 ms, 0 and 6 ms, 160 and 411 ms, and -168 and 244 ms. A negative time precedes that other entry.
A gate that reached no validator took 4.0 s, in one run: 2 s to ask for newer operators, and 2 s to try the append. The cost for the data plane is counted from the code, not measured.

## Wrong guesses

- The first design dated the change at its entry, and had no result. It was dropped for the gate's order of steps, above.
- A test took missing evidence for an outage. Validators refuse an unmet obligation without their judges, so the outage needed a valid proposal.
- The gateway first gave the log a fixed 2 s before an emergency pass. On a slow machine, it could then repeat a call that a healthy log knew to be executed. It now waits a quarter of the call's wait.

## Left out

- A Terraform plan. It passes only as a whole, and can hide a deletion in a replacement or an unmapped resource.
- A copied or restored directory can pass an unexpired authorization again while the log is down. Its inputs are those of a directory that never passed it.
- The simulator and `declog chaos` make no emergency entries. The ledger's tests restore a snapshot after each block.
