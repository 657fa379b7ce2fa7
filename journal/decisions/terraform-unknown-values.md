# A plan's unknown values are errors, and only listed attributes are logged

## Problem

Eighteen known issues of release 0.3 were in the connector, and each fix had added a case to one of two mechanisms.

- An evaluator guessed the known parts of an unknown value. Every function that it lacked (`split`, `trimspace`, `templatefile`) hid a public CIDR or an IAM statement, and operators could approve the result (CB10, CD2, FE5, CG3).
- A tracker followed sensitive values to their copies. Every path that it lacked was a leak (CE10, Y5, CB7, CA3), and every path that it overestimated was a false escalation (CL5, FE6).

Both failed open: what they did not understand was approvable or visible.

## Options

| Option | Result |
|---|---|
| Complete the evaluator | Impossible: providers define functions, and `templatefile` reads files that a plan lacks |
| Escalate each unknown value | The state of 0.3. An approval of `(unknown)` approves every value |
| An error for a list of deciding attributes | Fails open for each attribute that the list lacks. The AWS provider has about 12,000 |
| **An error for each attribute that is not known to be inert** | Chosen. An omission in the table costs a refusal, never a pass |
| Log what the provider's schema does not mark | The schema marks neither `user_data` nor a function's variables |
| **Log a list of attribute names, and digest the rest** | Chosen. An omission costs a digest, never a leak |

The connector still has to tell an unknown value that the configuration sets from one that the provider computes, such as a new ID. `arguments.go` decides that from the names in the resource's block, and follows no reference.
Two small analyses remain, and both fail closed: the substitution of root variables in a provider's account, and the search for unknown inputs of default tags.

The digests use the key that the workspace already had, so users manage no new secret. Each digest also covers the plan, the address and the attribute's name, so equal digests reveal no shared password.

Judges used to read tags. They now get `terraform.restrictions`, and any other tag that may protect the resource escalates.

## The JSON alone

Release 0.3 took what the JSON omits for absent (P10, Y1, CB4), because a refusal broke abbreviated plans in tests. That was the wrong trade: the tests changed this time.
If the JSON can omit code, the commands fail and ask for the saved plan. If it can omit an account or a default tag, the change escalates and says so.
The example plan was one of the unprovable ones. It now keeps the deleted block with `count = 0`, and has `name_prefix` and an empty `default_tags` block.

## Wrong guesses

- I first made each sensitive listed attribute an error. A provider also marks attributes that it computes, and nobody can remove those marks. They are digests.
- Deleting all tracking would have logged a sensitive queue name inside its ARN, and a sensitive document inside the policy that merges it. Two local checks refuse these. Neither follows a value to another resource.
- A first version refused the deletion of a snapshot with a sensitive `volume_id`, which the change does not need. An existing test showed that.

## Cost

- Plans that escalated now fail: a rule on a new group, a policy that names a new bucket, and most plans that connect new resources. They need staged applies, or decisions during the application.
- An argument that a variable sets to null looks like a configured unknown value if the provider then computes it. Modules often do that.
- Operators need the saved plan to review an unclassified value.
- Validators, latency and availability are unaffected. The share of public plans that need no operator was not measured again.

The package lost 3,136 lines and gained 950, without tests: from 6,326 to 4,140.

## What remains

This design logged a listed attribute without a mark, even if a provider had copied a secret into it, and called that a limit. It was none: see [the comparison by value](terraform-sensitive-copies.md).

## Default tags of unknown origin

Reading the code showed a leak with a plan's JSON alone, which omits `dynamic` blocks and function calls: a listed argument could read back a default tag from either.
Such tags now count as copies of `sensitive()`, so the existing check asks for the saved plan if a listed argument is not constant. Six plans that passed in a unit test are now refused.
A refusal for each provider without a static block would have hit every configuration without default tags. So a `dynamic` block is assumed only if a `tags_all` or an `aws_default_tags` of that provider shows a default tag.
The cost is that the common `tags = local.tags` needs the saved plan or an entry in `declog_public`. How many real plans that affects was not measured.
