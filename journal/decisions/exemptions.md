# Exemptions for ordinary plans

## Problem

At commit f8f4870, 16 of 987 changes in 40 public plans were decided without an operator. Most others had a type that no domain covers.
The target was 80% with an example list that exempts nothing that grants access, opens a network or destroys data.

## Options

These were decided by argument; only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where the list lives | A file in the pipeline, which the plan's author can edit | The configuration. Its header has the list's digest, which adds 35 bytes to a receipt |
| Proof that it is in force | Operators' signatures: a withdrawn list keeps them. `GetConfiguration`: it accepts fewer than `f+1` answers if no more arrive. The plan's certificates: a wholly exempt plan has none | A claim without authorizations. Its nonce proves that the entry is new, and its receipt names the configuration. The log then also shows what was exempted |
| Offline proof | The certificate of the installing entry, which never expires | The same receipt, from `submit`, for one execution window |
| Attributes | A list of forbidden ones, which a new provider version outdates | A list of permitted ones, with required values |
| Provider defaults | Listing each default and computed attribute | In a creation, a scalar or unknown value counts only if the configuration sets it |

Wrong guesses: claim entries were assumed to name their configuration. They did not, and the proof would have named genesis for ever. The first version also counted
only known lists as possible `dynamic` blocks, but a block can be a single object.

A `dynamic` block over an unknown collection cannot be told from a computed attribute: with OpenTofu, a private bucket and one with a public `dynamic "grant"` over
`timestamp()` had the same unknown attributes, and both were exempt. An unknown list or object now counts as set, unless the configuration files in `--saved-plan` rule out such a block.
The measurement below predates that rule, so it is an upper bound.

## Measurement

The list was written before any plan was read. The sample is every fourth of 106 public GitHub repositories with a file `terraform/tfplan.json` or
`terraform/plan.json`. The later fix for objects added two label attributes to the list, and changed no count. Each file went through `declog plan FILE --account ID --exemptions examples/terraform/exemptions.txtpb`.
Of 27 files, 19 were plans, 2 of them empty; 6 were no plans in JSON, 1 was refused as inconsistent and 1 could not be read.

| Changes | Count | Share |
|---|---|---|
| Exempt | 48 | 21% |
| Mapped to a domain, so that validators commit or refuse them | 30 | 13% |
| Need operators | 152 | 66% |

**The result is 34%, and the target is missed.** Counted by resource it is 54 of 206, or 26%. Each of the 17 plans with a change needs one resolution.

No safe list reaches 80% on this sample. At least 74 of the 152 are roles, policies, attachments, security groups, routes, gateways or listeners, which limits it to 68%.
Another 14 are instances, whose public address and firewall depend on defaults outside the plan. The plans are mostly small projects that create everything at once, and may differ from
an operator's daily changes. Domains for managed policies and routes would gain more than a longer list.

## Binding the account

A plan's JSON shows neither the environment's credentials nor the value of a `local`, so a commit for one account could be applied to another. `--account` was optional, and
named the wrong account if the provider assumed a role from a `local`. Reading `AWS_PROFILE` or similar fails where the submitting job has no credentials. Refusing such plans leaves no way to apply them.
A change with an unbound account now escalates, and its reason names the two remedies.

## Receipt sizes

`TestReceiptOfEachDomainFitsItsLimitWithAMeasuredProfile` gives 9,313 bytes for `access`, 8,751 for `firewall` and 7,522 for `deletion`, without the profile.
The profiles that `declog init` measures for 64 default judges have 1,668 to 1,677 bytes.

## Holds with a custom key

The gate recognized a hold by its key, but an attestor's `hold_keys` can name any key. A new tag `matter=4711` was exempt, so it did not outdate an attested hold status.
No change of the tags of a bucket, or of the labels of a Kubernetes object, is exempt now. The cost is a decision for each such change; the share of exempt changes above was not measured again.
Two options were rejected on paper. Restricting `hold_keys` to the keys that the gate recognizes leaves existing holds unattested. Repeating the keys in the exemption list fails silently when the two lists differ.
