# Binding a certificate to a plan, and keeping secrets out

## Problem

At f8f4870, seven harmful plans in `cmd/declog/testdata/plans` passed the gate, certificates passed for another VPC or account, and a plan after one line
of CI output was accepted as evidence. The mapping dropped the attributes that it did not use, and read one resource at a time.

## Options

Unless a figure is given, a choice was made by argument and only the chosen option was built.

| Question | Rejected | Chosen |
|---|---|---|
| Binding | Always the whole plan: any new plan voids all approvals | The resource and the providers; the whole plan if a value or the account is open |
| Clusters with revision 1 of the policies | A digest inside `reason` keeps them committing, also `s3:PutBucketPolicy` | A new member, which they escalate |
| Time | A time variable in CEL changes the contents that attestors read | The workspace's clock, checked again by the gate |
| Narrowing forbidden access | A flag that CEL exempts, which any proposer could set | Escalation |
| Actions that lead to more access | Only a deny list, which cannot be complete | A deny list in CEL, and escalation outside an allow list |
| Scanner | The detector of gitleaks 8.30.1: an empty program grows by 9.2 MB and starts 4.5 ms later | Only its rules (4.8 MB, 2.4 ms; means of 50 starts), compiled on demand and tried near their keywords |

## Costs and wrong guesses

`BenchmarkScanContent` with `-cpu 2` takes 0.5 s for 16 MiB of audit log, 0.4 s for random bytes and 3.6 s for random base64, which is full of short keywords.
With the rules in CEL, `BenchmarkDecideAndCheckVote/typical` went from 42 to 57 µs. Each figure is one run on a loaded machine.

A named obligation for each rule seemed free. It is not: a receipt after a governance change carries its policy and a citation for each obligation.
A deletion's receipt grew to 8,543 bytes, past the limit of 8 KiB, so that domain's one rule became part of `backup_verified`.
