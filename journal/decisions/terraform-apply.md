# Decisions during the application of a plan

## Problem

An unknown value is an [error at plan time](terraform-unknown-values.md). That also blocks the ordinary plan whose policy names a new bucket.
The value exists only once Terraform has created the bucket, and each shipped policy requires an approval of exactly the final content.

## How an owner approves a value that is not yet known

The owner does not. An approval is always of a final value.

| Option | Verdict |
|---|---|
| Approve `(unknown)` | That approves every value, which was CB10 and CD2 |
| Approve a template with typed placeholders, such as "the ARN of `aws_s3_bucket.a`" | A plan shows the whole policy as unknown, so deriving the template needs the deleted evaluator. Each policy, attestor and judge would need a second form of content, and a new calibration |
| **Attestors answer during the application** | Chosen. `--evidence-command` gets each final change. No policy or validator changes. An approval service can still match its own templates, where it knows the owner's intent |
| **Stop, and plan again** | The fallback, which needs no code. Without evidence the write is refused. What it depends on exists by then, so the next plan has the value, and an owner can take hours without holding the state lock |

## When a change is decided

| Option | Verdict |
|---|---|
| Each write when it happens | The simplest proxy. But most real plans have an escalation, and each would stop a half-applied plan or hold the state lock |
| **Known values before the first write, and the others when they are final** | Chosen. Operators approve a whole plan as before, and a known refusal causes no write |
| A proxy of the cloud's API | A stronger boundary, but it needs request signing and decoding for each service |

The protocol carries no addresses, so the chosen design matches each write to a resource by type, prior state, known values and account. A wrong match must be harmless.
A decision therefore covers a write only if that leaves each unknown value to the provider. Otherwise a bucket with an unknown `acl` could use the approval of one whose `acl` the provider computes.

The proxy forwards messages as unknown fields through the RPC library that the project already has. It needs neither gRPC's own library nor Terraform's plugin library, only a MessagePack decoder.

## Hazards

| Hazard | Answer |
|---|---|
| A refusal after the deletion half of a replacement | Unknown values need `create_before_destroy`, and the deletion waits for the creation's decision |
| The protocol has no sensitivity marks | The plan's marks are checked before the first write, and only listed attributes are logged |
| Code that runs beside the proxy | Provisioners, reads with effects and untrusted providers are refused. This is no isolation: Terraform runs as the same user, with the same credentials |
| Digests hide harm | An unclassified attribute escalates, also with final values |
| Rules that are harmful together | Deferred rules and policies are decided and written one at a time, each with the results of the earlier ones |
| A stale state | The provider reads the object before each update and deletion. Only listed attributes and tags count, and a deletion only if the object gained a value, because the same plan may have removed its rules |
| An escalation holds the state lock | By default the write fails at once. `--resolution-timeout` is for values that no plan shows |
| Terraform does not check a provider that it did not start | The proxy verifies the checksum in the saved plan's lock file, and Terraform gets a private copy of the bytes that were judged |

## What failed

The first version returned the exit code of whichever concurrent write was blocked first. The test of harmful plans passed once and then exited with 4 instead of 3. The codes are now combined as for `submit`.

## Cost

Applying 50 inline policies with OpenTofu 1.11.5 and the AWS provider 6.46.0. A loopback mock and four validators with simulated judges shared two cores with them. The three runs alternated.

| Command | Seconds |
|---|---|
| `tofu apply`, without any decision | 3.9, 4.0, 4.8 |
| `declog apply`, all values known | 8.6, 7.7, 8.7 |
| `declog apply`, all deferred | 21.9, 21.8, 23.5 |

A deferred rule or policy thus adds about 0.3 s, and with real judges their whole answer time. Without a quorum of validators, a deferred write fails and leaves the plan partly applied.
Without tests, the change adds 1,531 lines and removes 65.

## What remains

- Terraform itself was not tried, and protocol version 6 only with a test provider.
- The first claim is recorded when Terraform ends. Until then, it blocks a deferred change whose attestation depends on one of its changes, and that change needs a second plan.
- A deferred replacement is recorded as applied after its creation, before its deletion.
- As with `gate`, a suspension does not stop the writes of a claim that was already granted.
