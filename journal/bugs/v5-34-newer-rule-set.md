# V5-34: a refusal on a newer rule set withdrew nothing

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

A rule for one /24 committed. The same change was then refused on a newer rule set with a second /24, and the first commit still passed.

## Cause

The ledger ignored an unsupported item that describes a result, because that can be about another change. Validators did not cite it either, because a regular expression found the subject of a predicate, and knew only plain comparisons.

## Fix

The subject also has terms from the syntax tree, among them the search for the change in a result. A rule set that includes this change and fails is cited (V5-33).

## Test

`TestRejectionObjectsOnlyToRecordsAboutItsChange` has a rule set with a second range, and one of another change. `TestOnlyACitationUnderItsObligationMakesAnItemAnObjection` covers the ledger.

## Cost

None.

## Rejected designs and wrong guesses

- Taking every `exists` as a subject would weaken `latest_by`: a newer list of members that lacks the principal would count as being about another change. It counts only with `describes_result`.
- Replacing the regular expression could narrow the subject of an operator's policy, and so invalidate earlier endorsements in an audit. Its terms stay.
