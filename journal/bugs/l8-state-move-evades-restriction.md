# L8: `state mv` evaded the restriction of an address

Known since release 0.4; a model that tested the Terraform connector reproduced it.

**Symptom.** Operators restricted the address of a log group. After `tofu state mv`, its deletion passed.

**Cause.** An address does not identify an object. The plan after a move equals that of an object that always had the new address, so no gate can tell them apart.

**Fix.** A restriction of one exact address can no longer be drafted, and the error asks for the object's ARN or name. The ledger's rules are unchanged, so restrictions in force still apply. A prefix such as `terraform/module.payments*` remains, because it freezes a part of the configuration and not an object. An object can leave that too.

**Test.** `exemptions.txtar`.

**Cost.** Operators should replace their restrictions of single addresses.

**The prefix is fixed too.** Calling it a freeze of the configuration did not change that its objects could leave. No pattern of addresses but `terraform/*` can be drafted now.
One that is already in force blocks each update and deletion at the gate, because any existing object can have had such an address, and the error says to replace it. A creation has no earlier address, and is compared as before.
The tests are `TestRestrictionOfAnAddressPrefixCoversAnObjectThatLeftIt` and `exemptions.txtar`. Operators must replace these restrictions before they upgrade their pipelines.

**A second model's check.** Refusing to place such a restriction is not forced by safety, and so narrows the frozen promise T10 without need. The gate's new rule is safe with one in force, at the cost of blocking every update and deletion.

So these restrictions can be placed again. An object cannot leave its service, so one whose address has an AWS resource type blocks only the updates and deletions that can belong to that service. Comparing the types would be wrong, because an import can give an object another one, such as `aws_alb` for `aws_lb`.
The tests are `TestRestrictionOfAnAddressCoversAnObjectThatLeftIt` and `exemptions.txtar`.

**Unlisted services.** A model that tested this found that the address of a log group blocked firewall rules and `terraform_data`, because a type outside the table of services could belong to any. That default is needed for types such as `aws_main_route_table_association`, which belongs to EC2.
A second list now has the prefixes that belong to none of the table's services, and state-only resources belong to no service (`TestRestrictionOfAnAddressDoesNotBlockAnotherService`).
