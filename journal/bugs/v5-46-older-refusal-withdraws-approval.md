# V5-46: a refusal on older evidence withdrew an approval

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

Operators overruled a refusal. A later refusal on an item from an hour before the approval's evidence then withdrew the approval.

## Cause

The history had one record per key, with the first refusal's time and the second one's index.

## Fix

From version 5, each key has a list of objections in ascending order of entry and descending order of time. An approval meets the first that follows its escalation. Beyond 16, the last element merges the rest, which can only deny.

## Test

`TestOnlyALaterRefusalOnANewerItemWithdrawsAnApproval`, which requires the bug in version 4, and `TestObjectionListAgreesWithAllObjections`.

## Cost

One more key in the history for each refusal whose item is older than an earlier refusal's.

## Rejected designs and wrong guesses

- Keeping only the pair with the newest time loses a later refusal whose item is older than that, but newer than the approval's: a wrong pass.
- Marking the approvals at each refusal, as the review proposed, has to search all approvals of the execution window, and still needs the history for a refusal between an escalation and its approval.
