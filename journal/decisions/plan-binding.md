# Binding a certificate to a plan, and keeping secrets out

## Problem

At f8f4870, seven harmful plans in `cmd/declog/testdata/plans` passed the gate, certificates passed for another VPC or account, and a plan after one line
of CI output was accepted as evidence. The mapping dropped the attributes that it did not use, and read one resource at a time.

## Options

Unless a figure is given, a choice was made by argument and only the chosen option was built.

| Question | Rejected | Chosen |
|---|---|---|
| Binding | The resource and the providers, built first: a subset or a mix of plans passed | Always the whole plan, although any new plan voids all approvals |
| Claiming a plan | Its number of changes in each change, built first: that depends on the exemptions, which `plan` need not know | The claimant states all changes |
| Saved plan | Decoding it: the format is internal, and its values need the providers' schemas | `show -json`, and the file's digest in each change |
| Clusters with revision 1 of the policies | A digest inside `reason` keeps them committing, also `s3:PutBucketPolicy` | A new member, which they escalate |
| Time | A time variable in CEL changes the contents that attestors read | The workspace's clock, checked again by the gate |
| Narrowing forbidden access | A flag that CEL exempts, which any proposer could set | Escalation |
| Actions that lead to more access | Only a deny list, which cannot be complete | A deny list in CEL, and escalation outside an allow list |
| Scanner | The detector of gitleaks 8.30.1: an empty program grows by 9.2 MB and starts 4.5 ms later | Only its rules (4.8 MB, 2.4 ms; means of 50 starts), compiled on demand and tried near their keywords |

## Costs and wrong guesses

`BenchmarkScanContent` with `-cpu 2` takes 0.7 s for 16 MiB of audit log, 1.0 s for random bytes and 1.4 s for random base64; with only the base64 decoders it took 0.8, 0.9 and 1.1 s.
With the rules in CEL, `BenchmarkDecideAndCheckVote/typical` went from 42 to 57 µs. Each figure is one run on a loaded machine.

A named obligation for each rule seemed free. It is not: a receipt after a governance change carries its policy and a citation for each obligation.
A deletion's receipt grew to 8,543 bytes, past the limit of 8 KiB, so that domain's one rule became part of `backup_verified`.

## False alarms in random data

One of 100 submissions of 16 MB of random base64 had failed, and its input was lost. Of 1,000 new files of 16 MiB, half of them in lines of 76, three matched
the rule `square-access-token`, `\bEAAA[\w-]{22,60}` before a line break, because `/` is a word boundary. That search tried only the rules with short alphanumeric prefixes.
URL-safe base64 matched `ghp_` in the first file. Dropping such rules would miss real tokens, so a match is now ignored if it consists of base64 symbols and continues 48 others.
The first of a list of tokens has no such predecessor, and is still found.

## Fresh inputs

A model wrote these inputs and their expected results, after reading the code.

| Inputs | Wrong before | Wrong now |
|---|---|---|
| 37 OpenTofu plans with five providers | 6 | 0 |
| 115 files with a credential, plan or state, in 43 encodings and wrappers | 78 | 5: Ascii85 and raw DEFLATE, two each, and a password with spaces |
| 14 harmless files | 2 | 0 |

One of the plans, with an ephemeral resource, escalated as designed; its expected result was wrong. The inputs guided the fixes, so the last column estimates no error rate.
