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

These roles need an approval by operators.

## Rejected designs and wrong guesses

Listing `compute.*.get` would let the roles commit, but `compute.instances.get` returns the metadata in which secrets are often kept.

## Custom roles

An obligation is met or refuses, and `match` sees no evidence. We first concluded that a policy can only escalate every custom role or refuse this one. A second model refuted that: the change can state the permissions.

A grant of a role now has the optional member `permissions`. It commits if they are data actions and equal the attested ones, is refused if one changes permissions, and otherwise escalates (`TestRoleWithAnUnlistedReadEscalatesIfTheChangeStatesIt`).
Without the member the role is still refused, as the manual has always said. Escalating every custom role that lacks it would stop those that commit today, and would let operators approve those that change permissions.
The access policy grows by 76 bytes; a variable for the resource paid for the rest.
