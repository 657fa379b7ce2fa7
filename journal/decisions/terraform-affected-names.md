# Restrictions on unmapped and exempt Terraform changes

## Problem

With real OpenTofu, operators approved an ICMP rule of a frozen security group, and it was written. An unmapped change had only the resource `terraform/ADDRESS`,
so neither restrictions nor the conflict check saw the group. An exempt change met no restriction at all. The cause is that a change had one name, while a resource has several.

## Options

Only the last was built; the others were rejected on paper.

| Option | Result |
|---|---|
| Use the cloud name as the change's resource | One name is too few: a replacement can move between buckets, and an attachment can name many roles. A restriction on the address would stop working |
| Check everything in the pipeline | Operators could still approve, and an approval would outdate no evidence |
| Put the names into each claim | The names of exempt resources, which can be sensitive, would enter the log |
| List the names in the content, as `terraform.affects` | Chosen. Operators see and sign them, and the ledger checks them at the decision, the approval and the claim. No message changes |

The pipeline compares exempt resources with a current read of the restrictions. It is already trusted to decide what is exempt.
Only an approval writes the affected names, because otherwise a proposer's own text could block the changes of others.

## Cost

A plan with exempt resources needs one more read of the governance state, and so does each exempt write with an unknown identifier. That latency was not measured.
Nobody knows the effect of an unmapped change: a lifecycle rule deletes data. So a restriction of `data.delete` blocks all unmapped and exempt changes of its bucket, harmless ones too.

## Wrong guesses

The first version passed 3 of 32 new plans wrongly (model-labelled). It lacked the attributes that name an SNS topic and a KMS key, and it ignored the resources of a managed IAM policy.
Those resources count only as `access.grant`, or a legal hold would block every policy that reads its bucket.
The table of attributes remains incomplete for other services, and exempt changes still outdate no evidence.

Three of the same plans leaked a sensitive value. The one in the key of an IAM condition is fixed. The results of `substr` and `base64encode` on an unmarked copy are still logged.
That is a bug, not a limit, because the saved plan has the references that would show it.

## A table of types cannot be complete (V4-4)

A record of a frozen DNS zone passed, because the table did not know `zone_id`. Each further row would have fixed one service.

| Option | Result |
|---|---|
| Log every value as a possible name | Leaks the unclassified values |
| Log a short hash of each | A reader can test guesses |
| Resolve IDs through the plan's state | Misses an ID that is a constant or a variable |
| The gate compares every value with the restricted names | Chosen. It needs no table for soundness, and one read of the governance state. Operators can still approve such a change, but it does not pass the gate |

The first draft let a restriction of `bucket/logs` block a queue named `logs`. A table now only excludes types of other services, so a missing row causes a refusal and never a pass.

## Exempt changes and conflicts (V4-24)

| Option | Result |
|---|---|
| The claim of the exemptions writes the affected names | Nobody attests them, so any client could block the changes of all others |
| No deletion of a data store and no new public rule is exempt | Chosen. They are what the evidence of the shipped policies depends on. A list that exempted them now sends them to the judges |

For other policies this stays a limit: validators see the same claim from a pipeline that made the change and from one that lies.

## Other spellings, and other dependencies

Of [42 further plans](terraform-sensitive-copies.md#unknown-values-lose-their-marks), five changed a frozen object through a longer name or another case, such as `/hostedzone/ID`. The comparison now ignores case, and also looks for the name inside the value.
Under a list that exempts everything, four were exempt although shipped evidence depends on them: a role's permissions, a backup object, a vault and a prefix list. They now need a decision.
That table listed what is never exempt, so each missing row was a wrong answer: lifecycle rules, and the deletions and roles of other clouds.

## The table fails closed

| Option | Result |
|---|---|
| The gate sends an exempt change to the judges if pending evidence depends on it | Unsound, by reasoning: evidence can be attested before the change and submitted after it |
| No change of an existing object is exempt | Sound, but ends the exemption of tags and of public access blocks |
| List what is independent of backups, roles and public rules, and refuse what any other policy's `depends_on` can name | Chosen. A missing row now costs a decision. The example list is unaffected |

The cost is that a type outside the table, such as any of a third-party provider, is exempt only for its tags. A policy whose dependency begins with a member, such as `{resource}`, excludes all exemptions of cloud resources.
A dependency that no policy requires stays a limit. Its attestation can be outside the log when the gate runs, so the gate sees the same state as in a run without it.
Validators cannot take the gate's report as a write, because a client that changed nothing can send the same report.

## Kubernetes objects, and hidden identifiers (V4-44)

The attestor calls an object `kubernetes/CLUSTER/NAMESPACE/TYPE/NAME`, but a plan does not show the cluster. So a decided change of a label outdated nothing.

| Option | Result |
|---|---|
| An option that names the cluster | Rejected on paper: a missing or wrong value would be a silent pass |
| The same name with wildcards | Built first. A restriction compares only the text before a wildcard, so one legal hold blocked every Kubernetes change |
| A second name without the cluster and the type, on which the attestor also depends | Chosen. Equal names in two clusters conflict needlessly, which costs new evidence |

Two more changes outdated nothing for the same reason: that of a bucket of another provider, and one whose identifier is sensitive, and so a wildcard.
The ledger keeps only hashes of dependencies, and cannot match a wildcard against them. Such a change is rare, so its approval now writes one key that every dependency reads.
