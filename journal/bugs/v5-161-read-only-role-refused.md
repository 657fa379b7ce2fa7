# V5-161: the revised access policy refused read-only roles

## Found

Found by a model that tried to break the fixes of the gate.

## How it showed

`roles/monitoring.viewer` and `roles/compute.networkViewer` were refused, and no operator could approve them. Release 0.4 committed them.

## Cause

The fix of V5-39 lists reads by service. An unlisted action escalates a statement, but refuses a role, because `match` cannot see the role's permissions.

## Fix

A predefined role that ends in `Viewer` or `Reader` escalates unless it is of `storage` or `resourcemanager`. The same revision accepts a backup at `file:///...` again, which the rule on empty segments had refused, and no longer takes `storage:ListKeys` as a plain read.

## Test

`TestReadOnlyRoleOfAnUnlistedServiceEscalates`.

## Cost

These roles need an approval by operators. A custom role with an unlisted read is still refused until they extend `data_actions` or `escalated_roles`.

## Rejected designs and wrong guesses

Listing `compute.*.get` would let the roles commit, but `compute.instances.get` returns the metadata in which secrets are often kept.

## What remains

The custom role is open (`TestCustomRoleWithAnUnlistedReadIsNotRefused`, an expected failure). An obligation is met or refuses, and `match` sees no evidence. So a policy can only escalate every custom role, also those with plain reads, or refuse this one. A third result of an obligation would be a new rule of the votes.

**A second model's check.** The argument is incomplete. The change could list the role's permissions, checked against the attested record, and `match` could then escalate it. That costs a new field of the content.
