# Reviewers and the webhook

## Problem

Each resolution needed the operators' keys, which can also replace validators. In a trial, 500 escalations of ten teams formed two groups,
and `governance show` printed 1,507 lines without the cited text. Notification was a pipe without a cursor.

The options below were compared by reasoning. Only the chosen ones were built.

## Who signs

| Option | Assessment |
|---|---|
| A client role `reviewer`, with the client's resources as its scope | No threshold. A receipt would need one proof per signer, and the key could hold further roles |
| A delegation that operators sign outside the configuration | Revocation would need state of its own, in snapshots and across epochs |
| **Teams in the configuration, with keys of their own** | Snapshots, epochs and successor logs already carry the configuration. A receipt adds one leaf and its proof |

The resolution names its team, so a signature counts for no other team. A configuration without teams keeps its digest, because an empty tree has an empty root.
Blocks of version 3 refuse the two operations and drop `Resolution.team`, as release 0.3 dropped that unknown field.

Separate keys hide that a reviewer and a proposer are one person, so the operators list each reviewer's `identities`. An identity that they omit is not detected.

## Scope

The match of patterns is the one that clients and restrictions use. A prefix that ends inside a name is refused at registration, which needs no second rule of matching in two verifiers.
Resolving needs every affected name in the scope, and reading only the change's resource. The index of open escalations thus keeps one name for each entry, instead of up to 8 KiB of names, which would be 512 MiB for 65,536 entries.

Operators' approvals of a change that breaks a rule are refused only by the ingress, because old blocks must replay. For teams the ledger checks it, so a lying ingress does not help a reviewer.

Denials never fed the drift test, but `judge cases` took each single resolution as ground truth. One team could thereby have shaped the calibration of a shared domain, so its resolutions now give no label.

## Webhook

The sender is a client. In validators, it would need an election or send 64 copies, and they would hold the receiver's secret.
It sends one request at a time and syncs the cursor after each. An escalation that the receiver keeps refusing ends the process instead of being skipped.
A first start takes the open escalations from the validators' index, since reading the log from its start grows with the log.

In one run with 500 escalations on four validator processes, 10 kills of the receiver and 9 of the sender caused 8 repeated requests and no loss.
