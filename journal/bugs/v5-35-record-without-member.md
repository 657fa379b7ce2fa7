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
