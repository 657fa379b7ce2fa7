# A reviewed file lists what a Terraform plan may log

## Problem

Release 0.5 promised that no value which derives from a secret enters the log. Ten files approximated Terraform's evaluator to keep that promise.
After 24 commits they still had three leaks ([L17](../bugs/l17-old-name-from-secret.md), [V5-453](../bugs/v5-453-template-selects-with-own-secret.md), [V5-454](../bugs/v5-454-absence-reveals-secret.md)) and six kinds of wrong refusals.
L17's file shows why: a secret and a constant can give the same configuration, state and plan. No function of those can log one name and hide the other, so the gate needs a further input.

## Options

| Option | Result |
|---|---|
| Patch the analysis again | Each of the last three attempts closed a leak by refusing ordinary plans, and was dropped |
| Log only digests | Judges, restrictions and operators need the CIDR, the principal and the ARN |
| Declare origins, as `declog_public` did | Needs the analysis that leads from a value to its origin |
| Declare attributes without values | A later change of a secret selects another value, which is logged unseen |
| **Declare address, attribute and value** | Chosen. The author has the missing information, and one comparison keeps the new promise |

The promise is now that nothing is logged unless the file permits it. That is another promise, and the author can give it up with a wide pattern.
The change deletes 1,899 lines of source and adds 955, and deletes 1,386 lines of tests and adds 601. The estimate was 250 new lines; the messages, the warnings and the patterns for `apply` took the rest.

## What is compared

The first idea was to check values where the projection copies them. But the log also has names in `affects`, merged CIDRs, the reasons of an escalation and the file with large values, and each had leaked before.
So the check walks the encoded change, and skips a short list: keyed digests, the workspace's time, and the address where the change repeats it. A new member needs a line without any new code.
The cost is repetition. The example's three resources need 76 values, and a CIDR occurs twice.

Three things are no value of the change, and have lines too: an attribute that is unset, one that is a digest or unknown, and the address of an exempt resource.
Deriving "unset" from the file, as a permitted attribute that the change lacks, would miss the case in which the secret had selected `null` at the time of the review.

What remains: readers see which of the permitted lines occur. A secret that chooses between two permitted values, or removes a permitted instance or statement, reveals that choice. A list of lines cannot name every absence.

## Copies and V4-36

| Option for a value that equals a marked one | Result |
|---|---|
| Only a warning | The command would print the secret into the pipeline's output, and `*` would log it |
| Always refuse it | V4-36 stays: a stage named `production` fails beside a secret with that text |
| Public if the file has it anywhere | A tenant's name that one resource logs would unlock the copy that shows which tenant is the secret one |
| **Public if a line of that resource spells it out** | Chosen. No command prints such a line, so a person wrote it |

`declog_public` stays, for whole origins such as a sensitive output of a module. It no longer permits logging.
The analysis had also refused copies below 4 bytes. The comparison now finds those that are a whole text, and warns of those that are a word. It also covers all member names of a policy, and instance keys with escapes.
An encoded or cut copy gets no warning. It is refused only until someone appends its line.

## Format

| Format | Result |
|---|---|
| CSV | An address with a quoted key needs doubled quotes, and spreadsheets rewrite account IDs |
| JSON Lines | No comments for the warnings |
| HCL | Policies contain `${`, and attribute paths are no identifiers |
| TOML with one table for each address | Appending the lines of a known address is an error |
| **TOML with an array of tables for each address** | Chosen. The printed text can be appended, and literal strings need no escapes |

IAM values contain `*`, so the printed lines escape it. Otherwise the line for `Resource = "*"` would permit every resource.

The library's decoder took 76 ms for 1,000 tables of 20 lines and 2,312 ms for 10,000, because it searches linearly for repeated keys. Its parser alone takes 18 and 143 ms (`BenchmarkParse`).
That API is marked as unstable, so an upgrade of the library can need an edit.

Of 29 variants of the example file as editors save it, 12 gave the same result. The other 17 were refused: 14 have another value or lack a line, and three are invalid TOML, whose error names the line.

## Unknown values

`declog apply` learns some values after earlier writes, and a missing line then leaves the plan partly applied. So before the first write it requires the known values of each deferred resource, and some line for each unknown attribute.
It suggests `*` for those and for the members that derive from them, with a warning. Requiring `*` itself would forbid narrower patterns.
A write has no address, so it needs the lines of each resource to which it can belong. Otherwise the wide pattern of one would log the secret of another.

## Time

`declog plan` on JSON with one rule for each security group, on three cores, alternately with release 0.5:

| Rules | Lines of the file | Release 0.5 | With the file | Printing all lines |
|---|---|---|---|---|
| 1,000 | 24,000 | 3.4, 3.5, 2.6 s | 2.4, 2.7, 3.1 s | 2.9 s |
| 5,000 | 120,000 | 52.0, 49.4, 48.0 s | 45.5, 46.7, 38.9 s | 48.0 s |

The check adds no measurable time. The quadratic growth was in both versions: each rule searched all resources for its security group.
With an index of the owners, three later runs took 1.2, 1.5 and 1.1 s for 1,000 rules, and 5.8, 5.2 and 6.1 s for 5,000.

## Attempts to get past it

The model that wrote the check ran 13 further configurations with OpenTofu, each with no file and with one that permits everything. Ten neither printed nor logged their secret.

| Secret | Result |
|---|---|
| A condition key from `sensitive(file(...))` in a policy document | Printed, and logged under `*`. One sensitive operand marks all conditions, and the first version therefore took every plain key for a constant. Now only a key that the configuration spells out is one |
| A key of a sensitive map, through `nonsensitive` | Printed without a warning, because the comparison has only values. It now has one. A refusal would fail each resource that has a word such as `name` |
| The network address of a sensitive CIDR | Printed without a warning, like any computed value. It needs its line |

Three scripts of `declog apply` passed with only the lines that `declog plan` had printed. A fourth lacked the line of its account, because `plan` had run without `--account`.
