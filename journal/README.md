# Journal

The journal says why declog is built as it is: the options, their numbers, and what failed. Each file describes the code of its date.
The [manual](../README.md#documentation) describes the present, and the [changelog](../CHANGELOG.md) maps commits to releases.

## Reading order

1. [Ballots as the only ordered record](decisions/architecture.md) and the [commit rule](decisions/commit-rule.md) are the two ideas on which the rest depends.
2. [Verdict release](decisions/verdict-release.md) and [claim validation](decisions/claim-validation.md) show how validators that follow the rules could still certify harm.
3. The [bugs in start-up recovery](bugs/recovery.md) show a design that patches could not repair, and the [safety file](decisions/safety-file.md) is its replacement.
4. The [roofline](measurements/roofline.md) and the [bottlenecks on separate machines](measurements/bottlenecks-on-separate-machines.md) explain the distance to the speed goals.

## Decisions

### Overview

- [Ballots as the only ordered record](decisions/architecture.md)
- [Commit rule, calibration and verification](decisions/commit-rule.md)
- [One table of rules by version](decisions/rules-by-version.md)
- [Freezing the ledger of versions 2 to 5](decisions/frozen-ledger.md)
- [Rolling upgrades, with rollback](decisions/rolling-upgrades.md)
- [Protocol version 3](decisions/protocol-version-3.md)
- [Upgrading a version 1 log](decisions/upgrade.md)
- [Lessons from fixing the bugs of release 0.4](decisions/fixing-release-0.4.md)
- [The narrowed promises](decisions/narrowed-promises.md)

### Consensus and recovery

- [Consensus: a stable leader, untrusted disks and capped timers](decisions/consensus.md)
- [The cost and the number of rounds](decisions/rounds.md)
- [Rounds under light load, and the idle log](decisions/round-pacing.md) (largely [replaced](decisions/round-waits.md))
- [The waits in a round](decisions/round-waits.md)
- [Short rounds on separate machines](decisions/short-rounds.md)
- [Taking execution out of the round](decisions/execution-on-arrival.md)
- [Dividing the round, and what shortens it](decisions/round-timeline.md)
- [Verdicts leave one round before finality](decisions/irrevocable-blocks.md)
- [One signature for a ballot and a block vote](decisions/shared-signatures.md)
- [Sending blocks](decisions/block-dissemination.md)
- [Relays for the leader's blocks](decisions/relays.md)
- [Leaders that are slow but reach no timeout](decisions/slow-leaders.md)
- [A leader on a slow host](decisions/leader-handover.md)
- [Changes of the term that cost the same with any backlog](decisions/term-changes.md)
- [Lost disks, unreadable archives and full windows](decisions/lost-disks.md)
- [The safety file replaces the local watermark](decisions/safety-file.md)
- [Pinned checkpoints](decisions/pins.md)
- [The successor log](decisions/successor-log.md)
- [Timeouts follow the measured quorum delay](decisions/quorum-delay.md)
- [Large committees, saturated hosts and regions](decisions/large-committees.md)

### Ledger

- [Ledger: ballots, timeouts and snapshots](decisions/ledger.md)
- [Ledger time after wrong clocks](decisions/ledger-time.md)
- [CPU time in the ledger](decisions/cpu-ledger.md)
- [Execution outside the loop](decisions/execution.md)
- [Tallies, the backlog and snapshots](decisions/tallies-and-snapshots.md)
- [Tallying in place](decisions/tally-in-place.md)
- [Moving work from Execute to Prepare](decisions/execution-stages.md)
- [Statement groups and full certificates](decisions/statement-groups.md)
- [The ledger's state in a long run, and its cost per decision](decisions/ledger-state-and-rollback.md)
- [Late retries and answers of absence](decisions/late-retries.md) (largely [replaced](decisions/retry-bound.md))
- [The time of a proposal](decisions/proposal-time.md)
- [The bound of a retry's search](decisions/retry-bound.md)
- [Wrong dates, old data and backups](decisions/old-dates-and-backups.md)
- [When a validator may call its judge](decisions/judging-after-admission.md)
- [When a verdict may leave its validator](decisions/verdict-release.md)
- [Ordering a vote before its rationale is durable](decisions/deferred-votes.md)

### Thresholds and calibration

- [Panels: who judges a proposal](decisions/panels.md)
- [Slow judges, stragglers and the size of a panel](decisions/stragglers.md)
- [Overloaded validators beside slow judges](decisions/skipped-members.md)
- [Lineage minimums, panel stages, and what calibration counts](decisions/lineage-minimums.md)
- [A lineage's veto in the running system](decisions/lineage-veto.md)
- [Drift detection](decisions/drift.md)
- [Calibration that a small team can repeat](decisions/sustainable-calibration.md)
- [What calibration accepts as ground truth](decisions/calibration-labels.md)
- [Observed domains](decisions/observation.md)
- [The confidence of an enlarged sample](decisions/sample-enlargement.md)
- [Shadow judges run after the decision](decisions/shadow-judges.md)

### Judges, outages and zones

- [Checking justifications and judging within the CPU budget](decisions/justifications.md)
- [Remote judges and the collection of calibration votes](decisions/remote-judges.md)
- [The example agent makes one request per case](decisions/example-agent-requests.md)
- [A provider's failure says nothing about a case](decisions/provider-failures.md)
- [Lineage outages](decisions/lineage-outages.md) (largely [replaced](decisions/signed-waivers.md))
- [Only operators waive a lineage](decisions/signed-waivers.md)
- [An outage ends only on evidence of a recovery](decisions/outage-end.md)
- [Committing without a zone](decisions/zones.md)
- [An agent only judges](decisions/agents-only-judge.md)
- [Memory of judge calls in progress](decisions/memory-of-judge-calls.md)
- [Unpacking a bundle once for a slow judge](decisions/unpack-once.md)
- [Slow judges and the spool](decisions/slow-judges.md)
- [The heap of a backlog](decisions/heap-of-a-backlog.md)
- [The cost of agent calls](decisions/cost-of-agent-calls.md)
- [The snapshot of a backlog](decisions/snapshot-of-a-backlog.md)
- [Costly and large evidence delays only its sender](decisions/costly-evidence.md)

### Policies and claims

- [Claims](decisions/claims.md)
- [A claim validates its evidence](decisions/claim-validation.md)
- [Execution IDs in proposals](decisions/execution-ids.md)
- [Facts that the validation of claims missed](decisions/facts-that-validation-missed.md)
- [Attestors state that their dependencies exist](decisions/stated-existence.md)
- [Omitted evidence, and outcomes that tell the truth](decisions/omitted-evidence.md)
- [Variants of the changes that the log knows to be harmful](decisions/variants-of-known-harm.md)
- [Revision 4 of the shipped policies](decisions/policies-revision-4.md)
- [The attestor states the stores of a resource and its backup](decisions/stated-stores.md)
- [A fast path for policies](decisions/policy-fast-path.md)
- [The secret scan's work is linear](decisions/linear-secret-scan.md)

### Evidence and transport

- [Evidence dissemination](decisions/evidence.md)
- [Bundles of many items, and the unit of coding](decisions/bundle-format.md)
- [A salt for all evidence](decisions/evidence-salt.md)
- [The batch or the proposal as the unit of coding](decisions/coding-unit.md)
- [CPU time on the evidence path](decisions/cpu-evidence.md)
- [The evidence path with a rationale on every vote](decisions/evidence-path.md)
- [Rationales as bundles](decisions/rationale-bundles.md) (its dispersal is [replaced](decisions/ordered-rationale-batches.md))
- [The author and the holder of ordered batches](decisions/ordered-rationale-batches.md)
- [Storing and reading many small batches of rationales](decisions/storage-of-small-batches.md)
- [Peer transport](decisions/transport.md)
- [Who writes to the peers](decisions/shared-flushers.md)
- [Batching small messages](decisions/batching.md)
- [Bytes per decision](decisions/bytes-per-decision.md)
- [The memory of unfinished frames (N84)](decisions/unfinished-frames.md)

### Admission and clients

- [Overload](decisions/overload.md) (largely [replaced](decisions/admission.md))
- [Admission windows that a queue cannot enlarge](decisions/admission-windows.md) (largely [replaced](decisions/admission.md))
- [Admission with one ticket](decisions/admission.md) (its window is [replaced](decisions/admission-until-the-decision.md))
- [Admission until the decision, credits and groups of clients](decisions/admission-until-the-decision.md) (its window is replaced)
- [Admission by Little's law](decisions/admission-by-littles-law.md)
- [The capacity of a validator](decisions/validator-capacity.md)
- [Client API: hedging and the cost of one call](decisions/client-api.md)
- [The path from a caller to its ingress](decisions/client-latency.md)
- [A burst's path to its ingress](decisions/client-bursts.md)
- [The client's retries](decisions/client-retries.md)
- [Steering clients to few ingresses](decisions/steering.md)
- [Refusals by a validator that is behind](decisions/refusals.md)
- [Read leases](decisions/read-leases.md)
- [Reads without polls](decisions/reads-without-polls.md)
- [A receipt carries its consistency proof](decisions/receipts-with-proofs.md)
- [A cheap client](decisions/cheap-client.md)
- [A client can submit to any member](decisions/fallback-endpoints.md)
- [The peak as scenarios of `bench`, and what readers and gates cost](decisions/peak-scenarios.md)
- [Readers, gates and a busy client at the peak](decisions/readers-at-the-peak.md)
- [The versions of clients](decisions/client-versions.md)

### Storage and history

- [Storage](decisions/storage.md)
- [Key filters, and other costs of the store](decisions/key-filters.md)
- [Archive](decisions/archive.md)
- [The archive is split into packages by job](decisions/archive-packages.md)
- [One reconciliation loop, with parallel rebuilds](decisions/reconciliation-loop.md)
- [Damaged segments are a set](decisions/damaged-segments.md)
- [A shard is the stable unit](decisions/stable-shards.md)
- [A successor adopts its predecessor's objects](decisions/shard-adoption.md)
- [A tiered search index in each validator's object store](decisions/search-index.md)
- [An audit reads evidence in batches, and each ballot once](decisions/batched-audit.md)
- [Analytics and candidates come from a Parquet export](decisions/parquet-export.md)
- [Locks and storage classes apply only to shards](decisions/bucket-settings.md)
- [Redaction](decisions/redaction.md)
- [A rebuild yields to proposals](decisions/rebuild-priority.md)
- [All validators share a rebuild](decisions/shared-rebuild.md)
- [A kept store is verified with signed digests](decisions/signed-digests.md)
- [Old shards move to a colder storage class](decisions/cold-storage-class.md)

### Governance and operations

- [Governance](decisions/governance.md)
- [Keys in ssh-agent and Vault](decisions/external-signers.md)
- [Membership changes](decisions/membership.md)
- [Admission stays open while an epoch ends](decisions/epoch-changes.md)
- [Calls outlast an epoch, and a dropped proposal keeps its attempts](decisions/calls-across-epochs.md)
- [The escalation queue](decisions/escalation-queue.md)
- [Deployment, shutdown, monitoring and the web page](decisions/operations.md)
- [Status and other commands with silent validators](decisions/status.md)
- [Naming the validator that is slow](decisions/slow-validators.md)
- [Health, search results and model responses that can be trusted](decisions/truthful-answers.md)
- [Reviewers and the webhook](decisions/reviewers.md)

### Terraform, gateway and attestors

- [Gating Terraform plans](decisions/terraform.md)
- [Binding a certificate to a plan, and keeping secrets out](decisions/plan-binding.md)
- [Exemptions for ordinary plans](decisions/exemptions.md)
- [A plan's unknown values are errors, and only listed attributes are logged](decisions/terraform-unknown-values.md)
- [Unmarked copies of sensitive values are found by value](decisions/terraform-sensitive-copies.md)
- [A reviewed file lists what a Terraform plan may log](decisions/terraform-disclosure-file.md)
- [Restrictions on unmapped and exempt Terraform changes](decisions/terraform-affected-names.md)
- [Decisions during the application of a plan](decisions/terraform-apply.md)
- [The gateway](decisions/gateway.md)
- [Emergency authorizations](decisions/emergency-authorizations.md)
- [Faults that a test of the gateway found](decisions/gateway-review.md)
- [Evidence from sources of record](decisions/attestors.md)
- [The gateway role and the caller of a proposal](decisions/gateway-role.md)

### Tests and structure

- [Deterministic simulation](decisions/simulation.md)
- [CPU time and bandwidth in the simulator](decisions/simulated-resources.md)
- [Byzantine behaviors and what they broke](decisions/adversaries.md)
- [Simulator tests that depended on the schedule](decisions/schedule-independent-tests.md)
- [Ports of local clusters](decisions/ports.md)
- [Concurrent stages in CI, and the causes of flaky tests](decisions/ci-stages.md)
- [Structure for a newcomer](decisions/structure.md)

## Measurements

- [A trial of observation, shadow judges and reviewers](measurements/adoption-trial.md)
- [Runs of the archive](measurements/archive-runs.md)
- [Baseline](measurements/baseline.md)
- [Bottlenecks on separate machines](measurements/bottlenecks-on-separate-machines.md)
- [The changed tests of the hard cases, and four changes of the data plane](measurements/changed-tests-of-the-hard-cases.md)
- [Checks of the fixes of release 0.6](measurements/checks-of-the-fixes-0.6.md)
- [The time of commands and calls in release 0.4](measurements/commands-0.4.md)
- [Earlier performance figures](measurements/earlier-performance.md)
- [Fault runs and an independent checker](measurements/fault-runs.md)
- [Fault runs on new seeds](measurements/fault-seeds.md)
- [The fault table](measurements/fault-table.md)
- [Faults on real processes with protocol version 6](measurements/faults-on-version-6.md)
- [Faults after the redesigns of version 6](measurements/faults-after-the-redesigns.md)
- [Faults after the hard cases](measurements/faults-after-the-hard-cases.md)
- [Checks after the last fix](measurements/final-checks.md)
- [Further hard cases: large claims, scans and unusual proposals](measurements/further-hard-cases.md)
- [History on an S3 server, and an index of a billion entries](measurements/history-on-s3.md)
- [Latency on separate machines](measurements/latency.md)
- [Three reproductions of loss that did not pass at 658a0ecf](measurements/loss-reproductions.md)
- [Measurements of format version 1](measurements/measurements-of-version-1.md)
- [Mutated messages and random parameters](measurements/mutated-messages.md)
- [Harmful commits with 8 noisy judges](measurements/noisy-judges-of-eight.md)
- [Overload on one machine](measurements/one-machine-overload.md)
- [Operating the archive and membership on real processes](measurements/operating-the-archive.md)
- [Independent check of the promises of release 0.4](measurements/promise-check-0.4.md)
- [Independent check with gateways, zones, observation and reviewers](measurements/promise-check-new-features.md)
- [Review of the promises](measurements/promise-review.md)
- [Fault runs with 64 validators](measurements/promise-runs.md)
- [Forks, restores, upgrades and small budgets on real processes](measurements/recovery-on-processes-0.4.md)
- [Checks of release 0.4](measurements/release-0.4-checks.md)
- [What the fixes of release 0.5 cost](measurements/cost-of-release-0.5.md)
- [The last checks of release 0.5](measurements/release-0.5-checks.md)
- [The reproduction scripts and the installation of release 0.4](measurements/reproductions-0.4.md)
- [The changed tests of version 6](measurements/changed-tests-of-version-6.md)
- [The changed tests after the redesigns](measurements/changed-tests-after-the-redesigns.md)
- [Where the time goes in release 0.5](measurements/where-the-time-goes-0.5.md)
- [Where the time goes in version 6](measurements/where-the-time-goes-6.md)
- [The throughput roofline](measurements/roofline.md)
- [Measurements of the search index](measurements/search-index.md)
- [Release 0.4 on separate machines](measurements/separate-machines-0.4.md)
- [The last changes of release 0.4 on separate machines](measurements/separate-machines-final-0.4.md)
- [What grows in TestStateDoesNotGrowWithHistory](measurements/state-growth.md)
- [The tail of the latency, faults and memory on separate machines](measurements/tail-latency.md)
- [The tail of the main job](measurements/tail-of-the-main-job.md)
- [A trial of the runbooks](measurements/trial-of-the-runbooks.md)
- [Thirty new Terraform plans](measurements/terraform-30-plans.md)
- [A second round of new Terraform plans](measurements/terraform-second-round.md)
- [A third round of new Terraform plans](measurements/terraform-third-round.md)

## Bugs

The [index of all bugs](bugs/README.md) gives the state of each ID, and links to the file of each bug that was fixed or found after release 0.4. The earlier records are grouped by component and cause:

- [Bugs in agents](bugs/agents.md)
- [Bugs in the archive](bugs/archive.md)
- [Bugs in calibration and drift detection](bugs/calibration.md)
- [Bugs in consensus and membership](bugs/consensus.md)
- [Bugs in the ledger](bugs/ledger.md)
- [Bugs in the operator's tools](bugs/operations.md)
- [Bugs in the handling of outages](bugs/outages.md)
- [Bugs in admission and retries](bugs/overload.md)
- [Bugs in the shipped policies](bugs/policies.md)
- [Bugs in rationales](bugs/rationales.md)
- [Bugs in reads and redactions](bugs/reads.md)
- [Bugs in start-up recovery](bugs/recovery.md)
- [Bugs in the secret scan](bugs/secret-scan.md)
- [Bugs in the Terraform connector](bugs/terraform.md)
- [Bugs in the tests and the lab](bugs/tests.md)
- [Bugs in the verifiers and the JavaScript client](bugs/verifiers.md)
