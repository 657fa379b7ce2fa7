# V5-35: a refusal on a record that lacks a member withdrew nothing

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

An identity provider omitted `"mfa": false`. The grant was refused, but its earlier commit passed, and it committed again without that record.

## Cause

A missing member is an evaluation error. `checkLatest` took it as contrary, and the search for objections took only a false predicate.

## Fix

Both use `classifyRecord` (V5-33). A record that lacks a member is contrary, also if the member belongs to its subject. An error that the change itself or a limit causes is not.

## Test

`TestEachDefectOfARecordAboutTheChangeIsAnObjection` falsifies and deletes each member of a valid record for each shipped policy. It requires an objection unless the record then has another subject.

## Cost

None.

## Found in the first fix

A model that tested the fix showed a regression. A header line such as `{"ticket":"OPS-7"}` lacks every member of the subject, so it was contrary to every change, and a favorable approval of one change withdrew another. A record that does not show its subject is now contrary only if it has a member that the predicate reads, and no other record of its item shows one (`TestHeaderOfAnApprovalIsNoObjection`).
