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
