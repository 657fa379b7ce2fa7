# Gating Terraform plans

## Problem

A plan lists resource diffs; the log decides typed changes. A wrong mapping fails in two ways: part of a plan is applied without review, or a
secret enters a log that is kept for three years and cannot be edited.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Unit of decision | One proposal with the plan as evidence: it matches no calibrated domain, and stores the secrets | One proposal per rule, grant or deletion |
| The rest of a plan | Skipping it passes unreviewed work. A local error leaves no record and no way to approve | A change that no policy matches, so it escalates and operators can resolve it |
| A partly understood resource | Escalating all of it would let operators approve a rule that the validators refuse | Both the mapped changes and an unmapped one |
| Binding an unmapped change | Attribute names alone let one resolution cover any values. A plain digest allows guessing of unmarked secrets | An HMAC under a key that stays in the pipeline |
| Evidence | A flag or a mapping file per change must be rewritten for each plan | A directory per change, named by its digest, that attestors fill in any order |
| Parser | `hashicorp/terraform-json` 0.29 has no `errored` field and uses `encoding/json`, which accepts duplicate keys | A struct of the fields in use, decoded strictly |
| Execute-by time | A policy field: a resolved escalation may have no policy | A genesis parameter |

These were decided by argument; only the chosen options were built.

## Measurements

OpenTofu 1.11.5 with the AWS provider 6.46 plans offline from a written state. Its first plan contradicted the mapping: in every new
`aws_security_group_rule`, `source_security_group_id` is unknown although it is not configured, so no such rule could have committed. The provider
refuses that attribute together with CIDRs (checked with `tofu validate`), so the mapping ignores it when the rule has one.

`declog plan` on the 140 JSON files with AWS `resource_changes` in the repositories bridgecrewio/checkov and terraform-compliance/cli, mostly from
Terraform 0.12 and 0.13. They are test fixtures that create resources from nothing, not a sample of production changes.

| Result | Count |
|---|---|
| Plans parsed | 139; one has an invalid timestamp |
| Plans with a mapped change / with only mapped changes | 22 / 0 |
| `firewall.add_rule` / `access.grant` / `terraform.unmapped` | 64 / 7 / 787 |
| Gaps: type without a mapping / data store created or updated / unknown value | 543 / 174 / 75 |

Coverage is limited by the three calibrated domains, not by the parser. The firewall policy gained the protocol `all`, for AWS's `-1`.

## The second verifier

The JavaScript verifier was written from the format documents. They lacked the rounding of scaled weights, everything about configuration excerpts, the
client's scope, and what a vote table may say of a quarantined validator. Those parts were documented from the Go code and then implemented, so they are less
independent. The documents also left open which lineages an escalation names; the first guess agreed with Go. The first run of the vectors found one
disagreement, a citation row without a verdict or members, in which JavaScript was stricter than the document.
When membership changes were added, the vectors failed as intended, on a new certificate field and a new escalation reason.

## From a clone to a gated plan

The three commands of docs/guide/terraform.md against `declog dev --validators 8`, on 2 cores of a shared machine under other load, with the modules downloaded
and an empty build cache, took 159 s in one run: 157 s to clone and build, and 2 s for the rest.

## Review against the tools

One configuration with `moved`, `import`, `removed`, a deposed object, postponed reads and an ephemeral resource was planned with OpenTofu 1.11.5 and
Terraform 1.11.4, and compared with OpenTofu's `internal/command/jsonplan`.

| Assumption | Finding | Change |
|---|---|---|
| A read has no effect | A plan lists exactly the reads that run during the application, after the gate. `aws_lambda_invocation` passed as a plan without changes | Only the AWS provider's other reads are skipped |
| Leaving sensitive values out of the HMAC costs nothing | The author chooses what is sensitive, so any value could change after its resolution. So could a provisioner's command | The HMAC covers all values, the configuration and the variables. Its key already prevents guessing |
| The JSON shows every provisioner | Neither tool shows those of a `removed` block | None is possible from the JSON; documented |
| Ephemeral resources are not listed | OpenTofu lists them with the action `open`; Terraform does not | Treated as reads |

## Acceptance with new plans

100 new plans went through `plan`, `submit` and `gate` on 8 validators; 26 got a wrong result. Fifteen passed: six reads that issue credentials, four
protection tags, a volume deleted with its snapshot, `revoke_rules_on_delete`, a removed condition without values, deferred actions, and two allowed accounts.
Eleven were refused: eight that only narrow access, `iam:GetRole`, a rule from `100.64.0.0/10`, and an expiry with a set operator.

OpenTofu showed that a plan omits a provider's `dynamic "assume_role"` block with its references, so one grant had the same digest for two accounts.
Covering all variables would miss locals. The digest now covers the whole plan unless a constant or a unique ID fixes the account; such a plan needs new approvals
when it is planned again. With such a block and an empty state, a change still shows the account of `--account`.
