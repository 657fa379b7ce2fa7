# V5-131: eight further wrong passes

## Found

Found by a model that reviewed the ledger, and tried each in the ledger's tests.

## How it showed

| Case | Fixed with |
|---|---|
| A retry whose footprint had expired skipped all validation | V5-32 |
| A used approval passed again after clocks were behind; a write was dated before its own claim | V5-36 |
| An approved `bucket/*` outdated nothing; two such approvals shared a claim; `group/#public` was another part | V5-42 |
| `bucket//a/x` evaded a restriction | V5-41 |
| After three refusals on a proposer's own text, a newer objection ended as `ATTEMPT_LIMIT` and withdrew nothing | Below |

## Cause

Only a refusal withdraws, a refusal needs votes, and any proposer could use up the votes of its own committed change.

## Fix

From version 5, a proposal with newer attested evidence beyond the limit takes votes if its change has a dissent and a footprint that is neither closed nor expired. They can refuse it. Every other result escalates as `ATTEMPT_LIMIT`, so the change gets no further chance to commit.

This departs from the earlier promise that such a proposal takes no votes. The checker of fault runs now allows votes on a change with an earlier authorization, unless they commit it.

## Test

`TestUsedUpAttemptsHideNoObjection` requires the wrong pass in version 4 and the withdrawal in version 5. `TestProposalBeyondTheLimitTakesVotesOnlyBesideALiveAuthorization` covers endorsements, an applied change and an expired one.

## Cost

Judges can be called beyond the limit for one execution window. The first such proposal of a change searches the bytes of all footprints; that time was not measured.

## Rejected designs and wrong guesses

- Taking the newer items of an unjudged proposal as objections needs no votes, but then favorable evidence would withdraw a commit.
- The first version also took votes without an attestation. An existing test of the limit failed, and such a refusal could withdraw nothing anyway.
- The second took votes on any attested evidence. It was landed without the simulator's tests of the limit, and one of them then counted 5 judge calls instead of 2 for copies of a committed proposal. Now an objection to one of the items must be able to withdraw the authorization.
- An index of footprints by change would cost memory and time for each of 7.2 million commits per hour.

## A hold that comes with another change

The search was by change, but a hold withdraws every change of its resource. A proposal beyond the limit now also takes votes if it has such an item and a live footprint of any spelling of the resource has an older one (`TestUsedUpAttemptsOfAnotherChangeHideNoHold`).
The search reads at most 16 MiB, so that no proposer can occupy the loop. Beyond that the proposal takes votes, which can only refuse it. The checker of fault runs now permits votes beside an authorization of the same resource.

## Pending proposals

A model that checked a record of clients' requests found two more forms. Three pending copies of a committed change reached the limit without any dissent, which the fix had required. And a hold that arrived during the last attempt found no footprint yet, so that attempt committed and passed.

The condition of a dissent is gone, and the search also covers the pending proposals (`TestPendingProposalsHideNoObjection`). The searches by change and by resource are now one, with one limit. The cache of the first is deleted, because with a limit it could have changed a result.
So in a log with more than 16 MiB of live resource names, every proposal beyond the limit with attested evidence takes votes. None can commit, and the throttle counts them.

## Later authorizations

A model that tested these fixes found that a hold beyond the limit still took no votes while its resource had no authorization and no pending proposal. A later commit on older evidence then passed.

The ledger now records the attested items of such a proposal like objections, under keys of their own, and denies an authorization with older evidence as `EVIDENCE_TOO_OLD` (`TestUsedUpAttemptsHideNoObjectionFromALaterAuthorization`, `TestUnjudgedHoldOutdatesOnlyOlderEvidenceOfItsResource`). The script is `decisions/attempt-limit-hides-hold-from-later-authorization`.
No live authorization is affected, because beside one the proposal takes votes.

At first, favorable items counted too. A model that tested this showed that it blocked other clients, which is [V5-360](v5-360-favorable-evidence-blocks-others.md).
Votes on every proposal with attested evidence were rejected: under the shipped policies that is every proposal, so a client could ask the judges without a limit, and submit the endorsed bundle after the cooldown. Checking only the obligations would miss a hold in an attested note.

**The chaos checker.** The fix had loosened its rule on draws beyond the limit. A second model built three histories that the ledger excludes and the checker accepted. Two fail again (`TestDrawThatCanWithdrawNothingIsAViolation`). It still accepts two pending proposals that are both beyond the limit and justify each other's votes.
