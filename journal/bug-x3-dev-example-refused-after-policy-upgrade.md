# X3: the example of `declog dev` was refused after the upgrade of the policies

**Found** by a model that tested the upgrade.

**Symptom.** After `governance apply --shipped-policies` in a directory of the previous release, `examples/commit.json` failed `policy_current`.

**Cause.** `dev` kept an example for 12 hours, with the policy digests of the release that wrote it.

**Fix.** At its start, `dev` also rewrites an example whose policy-hash item is outdated. The new item lists the policies of genesis and the shipped ones.

**Test.** `TestRecentExampleIsRewrittenOnlyForOtherPolicies`.

**Cost.** The rewritten example is a new proposal, and loses any edits.
