# Unmarked copies of sensitive values are found by value

Release 0.6 keeps the comparison by value. The [disclosure file](terraform-disclosure-file.md) has replaced the rules for cut, encoded and unknown values.

## Problem

The [redesign](terraform-unknown-values.md) deleted the tracking of sensitive values, and logged each listed attribute without a mark.
An independent test ran 35 new plans with OpenTofu and the AWS provider against a mock. Nine of them sent a sensitive value to a listed attribute, and seven leaked it:
through an ARN (twice), `aws_arn`, `terraform_data`, default tags, and a `for` over an unknown collection (twice), which has no mark until it is applied.

The argument for a limit was that the resource looks the same as with a public value. That holds for the resource, but not for the plan, which has the marked original.

## Options

| Option | Result |
|---|---|
| Follow references, as release 0.3 did | Each missing path was a leak, and each overestimate a false escalation |
| Replace every copy with a digest | Operators would approve a CIDR or a policy that they cannot see |
| **Compare values; refuse a copy that the plan writes, and digest the others** | Chosen. All seven leaks became errors that name the origin |

A comparison also matches by chance, and it cannot see `nonsensitive()`, so users need a way to declare a value public.
A flag would have to be equal in four commands. A root output is part of the plan and of its digest, and works with the JSON and with foreign modules.
Four rules avoid common false refusals: a minimum length, constants of the resource's own block, unencrypted SSM parameters, and whole resources in an output.

`declog apply` also compares the results of earlier writes and of postponed data sources, with the marks that the plan has for them.

## Wrong guesses

- The first version took every member of a sensitive output for a secret. An output of a whole resource then blocked its own region.
- It read only the plan's JSON, and `sensitive("...")` in a local value leaked through default tags.

## Cost

The comparison has about 250 lines, and removes none. Validators, latency and availability are unaffected.
A sensitive value that equals a public one, such as the port in a database's secret or the region in an output of a whole module, needs one declaration.

## Cut and encoded copies (Y5, CB7)

The comparison missed `substr` and `base64encode` of a copy, and `sensitive(file(...))` read back from default tags.

| Option | Result |
|---|---|
| Also compare common encodings and substrings | Never complete, and short substrings match by chance |
| Refuse the plan if anything refers to a copy | Sound, but refuses plans in which the copy reaches only a tag or an output |
| Find copies by value, and then follow names from the listed arguments | Chosen, about 170 lines. Release 0.3 had to guess which provider attributes carry a secret. Here the values show that, and the graph may overestimate freely |

An overestimate is a refusal with two remedies, `sensitive()` and `declog_public`. Its rate on public configurations is not measured.
A secret that nothing marks gives the same plan as a public value.

We first said the same of a value below 4 bytes and of a copy that a provider encodes. That was wrong, because the plan marks the argument that the provider received.
Comparing short values everywhere would match by chance. So each computed attribute of a resource with a sensitive argument now counts as a copy, whatever its value (about 100 lines).
Without exceptions, a database's password would block each use of its ARN. The exceptions are a table of what AWS does not encode, so a missing row is a refusal. Three plans ran with real OpenTofu, and only unit tests cover the encoded copies.

## Other results of the same test

| Finding | Cause | Fix |
|---|---|---|
| With the JSON alone, operators could approve an unknown port | For a `.tf.json` file, `constant_value` holds the unevaluated template | A value with `${` or `%{` is no constant |
| A deletion followed the result `applied` of its claim | A deferred replacement had one claim, which ended with the creation | The deletion has its own claim. One longer claim would block the group's next public rule |
| A known public rule blocked a deferred one of its group | The first claim stays open until Terraform ends | Both are deferred. Waiting would deadlock if the known rule depends on the other |
| Providers outlived a killed `declog apply` | Nothing ended them | On Linux, they get a signal when their parent dies |
| Operators approved an ICMP rule of a restricted group | An unmapped change names `terraform/ADDRESS`, which the restriction does not cover | Open |
| Of two deferred replacements with equal known values, one deletion was blocked | Probably their creations were assigned to each other, because a write has no address | Open |

## Unknown values lose their marks

A third test ran 42 new plans with OpenTofu 1.11.5 against a mock, most of them aimed at weaknesses that the code suggested (model-labelled). Eight leaked, and five valid ones were refused.

| Plans | Cause | Fix |
|---|---|---|
| 5 leaks | The unknown result of `try`, `lookup`, an index, a `for` or `terraform_data` has no mark, and neither has a write | A listed argument that was unknown must not lead to a sensitive value |
| 3 leaks | The keys of modules and of exempt resources, and the old values of a deletion, were not checked | The same check covers them |
| 1 refusal | A copy in a tag tainted the resource's name | An inert argument reaches no listed attribute |
| 4 refusals | A user name in a JSON secret equals part of an ARN; `[count.index]` reads a whole resource; twice, one segment of a restricted name matches | Open |

We first meant to list the constructs that drop marks. Of four further ones, three did, so the rule assumes that all do. It stops at provider resources, or a database's password would block each use of its ARN.
The cost is that one secret member taints a whole local value, and that the refusal comes at the write. Validators are unaffected.
Of four new plans after these fixes none leaked. One, a trust policy with a sensitive `sts:ExternalId`, was refused without a safe remedy; a document that arrives unchanged is now no copy.
