# V5-264: A rule's change hid that of its tags from a restriction

**Found by** a model that tested the clients and connectors.

**Symptom.** Under a restriction of `firewall.update_metadata`, a new tag passed if the same update changed the rule's CIDR.

**Cause.** That change was only a placeholder for an update without any other.

**Fix.** It is added whenever an update or replacement changes a tag or description, also that of an inline rule which it keeps.

**Test.** `TestChangeOfMetadataIsDecidedBesideThatOfARule`.

**Cost.** Such a plan has one more change, which needs its evidence.

**The first fix was incomplete.** A second tester gave a block a new description and a second CIDR. The code compared whole blocks, so the kept rule's new description passed. It now compares the descriptions of each rule that both sides have. The same test has these cases.
