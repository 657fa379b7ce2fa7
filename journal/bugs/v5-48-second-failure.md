# V5-48: a second failure was not recorded

## Found

Found by two models, which tested the gate and Terraform.

## How it showed

After a pass, a failure, a retry and a second failure with the same note, `record --failed` exited with 0 and logged nothing. `declog withdraw` then did not end the wait of dependent changes.

## Cause

The client took a failure with an equal note as a repetition. It cannot know whether the holder passed the gate between the two.

## Fix

The client sends every failure. Only a final result is looked up as a repetition.

## Test

`TestEachFailureIsRecordedUntilTheClaimIsApplied`. Its predecessor required the bug.

## Cost

A repeated `record --failed` adds an entry.

## Rejected designs and wrong guesses

Searching the log for a pass after the last failure would save that entry, but a stale read would lose the failure again.
