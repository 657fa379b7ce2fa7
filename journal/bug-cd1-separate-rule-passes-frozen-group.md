# CD1: a rule resource passed the change freeze of its group

**Found** by a model that tested the connectors and clients.

**Symptom.** A separate rule committed in a group with the tag `ChangeFreeze = "true"`.

**Cause.** The check of restrictions read only the rule's own values.

**Fix.** It also reads the tags of the group, and of an inline policy's principal, from the plan and its state. For a rule type without tags, it reads the provider's constant default tags.

**Test.** `TestRestrictionOfAGroupOrRoleAppliesToItsRulesAndPolicies`.

**Cost.** Such a plan fails without an entry. The tags of a group outside the state remain unseen, because no plan has them.
