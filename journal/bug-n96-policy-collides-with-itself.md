# A policy's update collided with itself

Found by a model that tested the connectors.

**Symptom.** Each update escalated if the role was in the state.

**Cause.** The refreshed role repeats the policy in `inline_policy`.

**Fix.** A role's policy that equals the resource's old one is no collision.

**Test.** `TestPolicyDoesNotCollideWithItsCopyInTheRole`.

**Without the role in the state**, the update still escalates with the JSON alone, because nothing binds its account (P10). No sound proof exists: an inline policy has no ARN, and the JSON omits a `dynamic "assume_role"` block.
With OpenTofu 1.11.5 and a mock of AWS, the JSON with and without such a block was equal but for its timestamp, and the two plans were applied to different accounts.
The example plan of d22e779 escalates because its provider has an `access_key`: `--account` describes only the environment's credentials, and an ARN in a state that need not have been refreshed does not identify the key's account.
A constant `allowed_account_ids` binds both, and the saved plan binds the first.

**Cost.** None.
