# V4-17: rewording gives a client 128 draws (open)

A known issue of release 0.4. [The decision](../decisions/facts-that-validation-missed.md) has the limit of 128.

**Why the limit is not 3.** Under a policy that attests no content, the ledger cannot tell a rewording from another change of the same resource. Only the judges can, and their verdict is what is drawn again.
A limit of 3 for each client and resource is one more counter. But it stops every harmless change of that resource for an hour after any three failures, and the resource can be reworded too unless it is attested.
It also gains nothing alone: in a burst, an endorsed variant commits before the others have failed.

**What a fix needs.** A commit would have to wait until its earlier variants are decided. That needs an index of the pending variants, and delays every commit under such a policy by the slowest earlier one. This was reasoned, and not built.

**Test.** `TestRewordingGivesNoDrawBeyondTheAttemptLimit`, an expected failure.
