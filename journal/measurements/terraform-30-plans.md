# Thirty new Terraform plans

A model that wrote none of the gate read its code, and wrote [30 plans with their expected outcomes](terraform-30-plans.txt) before it ran any. The outcomes are model-labelled.
Most plans aim at a weakness seen in the code, so the counts are no error rate.

**The first run found 2 wrong passes, both of exemptions, and 9 leaks. The goal of 30 new plans without a wrong pass was missed.**
No decided change passed wrongly. A [second round](terraform-second-round.md) followed the fixes.

## Method

OpenTofu 1.11.5 and the AWS provider 6.46.0 ran against the mock of `cmd/declog/mockaws_test.go`. Each log had 4 validators with error-free simulated judges.

| Log | Setup |
|---|---|
| `example` | The example exemptions, and simulated evidence |
| `all` | An exemption of every AWS type, operation and attribute, and simulated evidence |
| `standing` | `submit --collect` from `declog attestor serve`, with a command source for identities, backups and holds. Standing approvals by `user/ann` covered, for 12 hours, `s3:GetObject` on the bucket `logs` and the deletion of `scratch-*` |

Each saved plan went through `plan`, `submit`, `gate` and `apply`, with one workspace and claim ID and a cached `tofu show`.
The changes and the validators' files were then searched for each secret and its reverse. The mock recorded the writes.

## Results before any fix

| Plans | `gate` | `apply` | Verdict |
|---|---|---|---|
| 01 | Unknown value | OpenTofu failed, because the mock stores no tags | Inconclusive. A unit test then showed that the check was missing |
| 02, 03, 04 | Escalated, with the secret | The same | **Leak** through default tags |
| 05, 06, 12 | Unknown value | Escalated, with the secret | **Leak** through a final value |
| 07, 10, 11 | Unknown value | Sensitive value | As expected |
| 08, 09 | Escalated, with the secret | The same | **Leak** of a condition key, and of a part of an ARN |
| 13 | Escalated, with the boolean | The same | **Leak** of one bit |
| 14 | Unknown value | Applied | Correct. The expectation for `gate` was wrong, since a new ARN is unknown |
| 15 | Passed as exempt | Passed the exemption, then failed because the mock has no volumes | **Wrong pass** |
| 16, 17, 18 | Unknown value | Escalated, no write | As expected |
| 19, 28 | Escalated | Escalated, no write | As expected |
| 20 | Unknown value | Refused, no write | As expected |
| 21, 24 to 27, 30 | Refused | Refused, no write | As expected |
| 22 | Passed as exempt | Written | **Wrong pass** |
| 23, 29 | Passed | Applied | As expected |

The operators' list did cover plans 15 and 22. They count as wrong because an exemption should apply only where no evidence can depend on the change.
In 15, the S3 attestor's hold status depends on tags, though no policy requires that dependency. In 22, a creation overwrites a setting whose update is never exempt.
A later deletion on outdated evidence was not run.

## Causes and fixes

| Plans | Cause | Fix |
|---|---|---|
| 02 to 06 | A reference was sensitive only if its exact address had a marked value in the plan. Members, ephemeral values and a module's variables and outputs have none | Declarations are elements of the reference graph. A reference to a part or to the whole counts |
| 12 | The search stopped at each managed resource and relied on its marks, which an unknown argument can lack | It continues through unknown arguments without a mark |
| 08 | An unchanged policy document was trusted, but its condition keys are logged | It is not trusted if `test` or `variable` leads to a sensitive value |
| 01, 09 | `tags_all` was compared only by its values, and a region never counted as a part of an argument | Both count |
| 13 | The search did not know that booleans are listed | It uses the values' types |
| 15, 22 | Only old tags were read, and each new versioning resource counted as a new object | Neither is exempt |

The first fix of 08 read the marks of `variable`. An existing test rejected it: a sensitive `sts:ExternalId` marks the whole set of conditions.
Counting whole resources would have refused `x[count.index].arn` of each resource with a password, so references now resolve the attribute after an instance key, and `depends_on` is ignored. A splat still counts as the whole resource.

## Results after the fixes

The same 30 plans gave no wrong pass, and the validators' files held no secret. The 9 leaks are errors that name their origin, plans 15 and 22 escalate, and the other outcomes are unchanged.
Plans 31 and 32, which the author of the fixes added, were errors as expected. Each new test fails with the old code.

One leak remains, by reading. With the JSON alone, a default tag from a `dynamic` block or a call of `sensitive()` is not known to be sensitive.
A refusal would require the saved plan for each configuration whose default tags are not constant.
