# V5-79: an exempt rule ignored a freeze, or opened a group to the internet

Found by a model that tested the Terraform connector.

**Symptom.** An exemption for private rules passed a rule in a group with the tag `change-freeze`. It also passed `0.0.0.0/0` on port 443 and on all ports of SCTP. A review added egress to `0.0.0.0/0`.

**Cause.** The guard of exemptions borrowed `isPublicIngress`, which says whether the shipped policy limits a rule's width, not whether the rule is public. The check of the group's tags did not run for an exempt rule.

**Fix.** A rule changes an existing group, so no firewall type can be exempt. See [L14](l14-exempt-tag.md).

**Test.** `TestNoChangeOfAnExistingObjectIsExempt`.

**Cost.** A private rule needs the evidence of the firewall policy, including an owner's approval.
