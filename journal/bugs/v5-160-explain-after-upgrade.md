# V5-160: after the upgrade, `explain` omitted withdrawals by earlier refusals

## Found

Found by a model that tried to break the fixes of the gate.

## How it showed

A commit that a refusal of release 0.4 had withdrawn was shown as valid. The gate still denied it. Release 0.4 does not have this bug.

## Cause

`explain` replayed every refusal with the rules of version 5, which infer no objection from missing support. The gap was known when V5-33 was fixed, and waited for a field in the status.

## Fix

The status has `first_version5_height`. If the two versions disagree on a refusal, `explain` asks which one admitted its proposal.

## Test

`TestOnlyACitationUnderItsObligationMakesAnItemAnObjection` compares the replay with the gate in both versions.

## Cost

A new field in the status.
