# A policy's update collided with itself

Found by a model that tested the connectors.

**Symptom.** Each update escalated if the role was in the state.

**Cause.** The refreshed role repeats the policy in `inline_policy`.

**Fix.** A role's policy that equals the resource's old one is no collision.

**Test.** `TestPolicyDoesNotCollideWithItsCopyInTheRole`.

**Cost.** None.
