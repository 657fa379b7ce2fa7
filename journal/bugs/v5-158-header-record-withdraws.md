# V5-158: a header line in an approval withdrew another client's commit

## Found

Found by a model that tried to break the fixes of the gate.

## How it showed

A favorable approval of one change began with the line `{"ticket":"OPS-7"}`. Submitted with another, committed change, it withdrew that. Release 0.4 does not have this bug.

## Cause

The fix of V5-35 took a record that lacks a member of the subject as contrary, and so as being about every change.

## Fix

A record that does not show its subject is contrary only if it has a member that the predicate reads, and no other record of its item shows a subject.

## Test

`TestHeaderOfAnApprovalIsNoObjection`.

## Cost

None.

## Rejected designs and wrong guesses

Ignoring every record without a subject would also ignore a denial that names only the resource.
