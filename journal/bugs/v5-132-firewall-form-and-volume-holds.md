# V5-132: a second /24 could be approved in another form, and a hold on a volume withdrew nothing

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

A second /24 with the protocol `TCP` or `6`, or with an extra member, escalated and could be approved. A refusal on `volume-holds` did not withdraw another deletion of that volume.

## Cause

A change outside the policy's `match` meets only the rules that need no evidence, so `total_exposure` did not apply. And an objection applies to a whole resource only if its predicate reads nothing else of the change, whereas `no_hold` read the `uid`.

## Fix

`no_public_exposure` refuses a public rule that needs a rule set unless it has the documented form. `no_hold` reads only the resource, and the new obligation `holds_checked` compares the `uid`.

## Test

`TestPublicRuleInAnotherFormCannotEscalatePastItsRuleSet` and `TestHoldOnAVolumeIsAnObjectionToItsResource`.

## Cost

The policy gets a new revision, so a running log needs `--shipped-policies` and new votes. A first /24 in another form is refused too.

## Rejected designs and wrong guesses

Applying every objection to the resource if only its subject reads the content would let one locked principal withdraw the grants of all others.
