# The reproduction scripts and the installation of release 0.4

A model that wrote none of the code ran the 159 scripts that reproduce earlier bugs on real processes. The scripts are kept outside this repository.
Each expects four cores. Up to twelve ran at once on six cores, which other tests shared. The two that need up to 12 GB ran alone.

| Run | Passed | Failed | Setup failed | Not run |
|---|---|---|---|---|
| Unchanged scripts at 68e1c537 | 115 | 9 | 35 | 0 |
| Adapted scripts at 5999283a, with the fix below | 156 | 2 | 1 | 0 |

Of the 44 scripts that did not pass unchanged, one showed a new bug, one shows an open bug, two are replaced by tests, two lacked CPU time, and 38 needed only an [adaptation](reproductions-0.4.patch).

## The bug: a validator answered repeated judge calls with the cached failure

**Symptom.** `ledger/returning-lineage-skips-pending-proposals` failed in every run, once its setup worked. A lineage's agents answered `INTERNAL`, or reported another version, for 25 s.
After their recovery they got no call for the three valid proposals that had waited, and those escalated. This is the symptom of [N79](../bugs/outages.md#n79-returning-lineage), with a new cause.

**Cause.** A node keeps each judgment for two minutes, so that the next epoch needs no second call. It keeps no error, but the router reports an error on a case, a timeout and another version as abstentions.
The simulator replaces this layer, so its test of N79 passed. The first guesses, an unreported recovery and an unrevoked stored dissent, were wrong.

**Fix.** The node deletes such a failure when it returns it to the voter. An agent's own table is unchanged, because a validator takes an agent's abstention as final.
The script then passed with each of its three faults. `TestRepeatedCallReachesTheAgentOnlyAfterAFailure` fails without the fix.

## Scripts that still do not pass

| Script | Disposition |
|---|---|
| `membership/four-validators-with-f1-cannot-replace` | N107 is a [known issue](../../README.md#known-issues) |
| `connectors/narrowing-refused-in-replaced-group` | An unknown value is now an error that names `declog apply` (`TestConfiguredUnknownValueIsAnError`). `TestDeferredReplacementIsDecidedBeforeItsDeletion` asserts that the same narrowing then maps to an escalation |
| `field/s3-virtual-hosted-store-is-unusable` | The fix is the key `s3.addressing`, which needs a host name, and the script's mock has only an IP address. `TestAddressingSelectsTheHost` asserts the host and path of the URL, but sends no request |

## Scripts that pass after an adaptation

The assertions are unchanged, except where stated.

| Scripts | Cause | Adaptation |
|---|---|---|
| In `ledger/`: `automatic-waiver-after-release-invalidates-entry`, `backlog-escalates-before-citations-are-confirmed`, `busy-cluster-never-detects-failing-agents`, `canaries-never-decided-while-commits-continue`, `canary-endorser-is-never-excluded`, `canary-reports-wrong-hypothetical-outcome`, `commit-despite-recorded-lineage-dissent`, `evidence-missing-answer-evades-attempt-limit`, `flood-waives-lineage-behind-slower-link`, `one-pushback-waives-lineage-without-probe`, `probe-beyond-max-concurrency-waives-busy-lineage`, `rate-limited-backlog-escalates-at-deadline`, `waiver-of-quarantined-lineage-invalidates-entries`. In `followups/`: `large-receipt-cannot-be-labelled`, `recount-aborts-at-redacted-entry` | Policies may not set `continue_in_outage` | The common library omits it. Automatic waivers are gone, so the scripts that awaited a wrong one have little left to detect |
| In `ledger/`: `agent-recognizes-calibration-cases`, `collect-records-outage-as-abstentions`, `recollected-votes-do-not-renew-profile`. `followups/collect-attributes-votes-to-other-validators` | The same, and labels expire | The library also passes `--labels-valid-until` |
| `ledger/sound-lineage-is-reported-as-deviating` | The same field, and 128 refusals of unattested changes throttle the client | Each proposal has an attestation of its resource |
| In `clients/`: `javascript-client-fails-after-lifetime-change`, `javascript-client-hangs-on-status-101`, `javascript-fails-on-constructor-member`, `javascript-parses-receipts-differently` | `package.json` has moved | The library copies it and the modules from the root |
| In `clients/`: `shorter-execution-window-expires-earlier-commits`, `stale-validator-blocks-gate-after-rotation` | They claimed several commits of one approval, which now conflict | Each commit has its own resource and approval |
| In `connectors/`: `narrowing-refused-for-merged-ports`, `role-policy-collides-with-itself`, `secret-arn-refused-as-credential`, `allowed-account-variable-escalates` | A plan's JSON proves less, and a new inline policy with a `name` escalates | The library passes the saved plan, and uses `name_prefix` |
| `connectors/sensitive-value-in-mapped-change` | A sensitive name is now an error | It accepts that error, and still searches the log for the values |
| `connectors/agent-endorses-truncated-prompt` | The example agent needs `-context-tokens` | It passes 200,000, so that the case fits the stated context |
| `field/agent-requires-json-object-format` | The same, and the default request still has `response_format` | It also passes `-parameters` without that member |
| `membership/draft-review-omits-policy-fields` | It edited `continue_in_outage` | It edits `single_use`, `depends_on`, `latest_by`, `condition` and `rules_apply_without_match` instead |
| `membership/parameter-limits-skipped-before-upgrade` | Validators that 0.1 prepared but never started have no safety file | It runs `declog format`, as the upgrade steps say |
| In `archive/`: `restart-evicts-unarchived-history`, `scrubbed-corruption-is-not-counted` | Validators [rebuild the damaged objects](loss-reproductions.md) | Each object is truncated and made a mount point, so that it cannot be replaced. Both scrub every 2 s |
| `stress/slow-link-never-submits` | The upload succeeded, but its approval lacked `single_use` | The library calls `AddRequiredDependencies` |

`storage/history-complete-omits-pending-shards` and `storage/stalled-disk-exhausts-memory` did not reach their load beside six other scripts. Both passed unchanged when only the two ran.

## Passes that had proved little

Some scripts passed unchanged for a wrong reason. With the adapted libraries they reach their trigger, and still pass. Not every passing script was examined for this.

| Scripts | Unchanged | Adapted |
|---|---|---|
| `stress/one-client-fills-pending-limit` | Every proposal was refused at once, so none was pending | 820 were pending |
| In `connectors/`: `module-provider-wrong-account`, `role-template-wrong-account` | The plan escalated, so no accounts were compared | The gate passed, and the certified account was the actual one |
| In `connectors/`: `denied-approval-supports-commit`, `duplicate-key-supports-by-line` | The outdated backup record also refused the change | Only the approval refuses it |

## Installation

All of this succeeded at eeda327a, with the Go modules already downloaded.

1. `go run ./cmd/declog demo` ran in a fresh clone from a `file://` URL.
2. `scripts/build-archive` wrote an archive of 28 MB, which was unpacked as the [guide](../../docs/guide/install.md) says.
3. `go install ./cmd/declog` ran in that clone.
4. With each of the two executables, the README's `dev`, `submit`, `verify`, `log`, `plan` and `gate` exited with 0. The other two examples exited with 3 and 4, and `verify` refused the receipt for them.
