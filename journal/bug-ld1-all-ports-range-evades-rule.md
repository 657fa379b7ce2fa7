# LD1: values that an executor may read differently evaded a rule

Found by a model that tested the [fix of LB2](bug-lb2-mistyped-direction-evades-rule.md).

**Symptom.** Operators could approve TCP from a public /24 with the ports -1 to -1 or 22 to 0, which an executor may read as all ports. They could also approve protocol 132, for which AWS ignores the ports.
`least_privilege` had the same kind of gap: `"\tiam:PassRole"` and `"s3:GetObject,iam:PassRole"` could be approved, and it permitted the resources `"\tarn:aws:sqs"` and `b/%2e%2e/c`.

**Cause.** Only `match` validated the range and the protocol, and an approval skips it. The patterns of `least_privilege` allowed only for spaces around a name.

**Fix**, in revision 3:

- A public address needs TCP or UDP with an ascending range of integers that ends between 1 and 65535, or a listed protocol without ports: ICMP, IP-in-IP, GRE, ESP or AH.
- An action consists of ASCII letters, digits and `_./:-`. No principal or resource has a control character, and no statement resource a dot segment, also if it is percent-encoded or has backslashes.
- A grant whose resource has a policy variable escalates, as its Terraform plan already did.

**Tests.** `TestInvalidPortRangeOrUnknownProtocolDoesNotEvadeARule`, `TestAmbiguousNameDoesNotEvadeLeastPrivilege`, `TestAccessEdits`.

**Two wrong tests.** The fix was undone once, because `TestOfflineRunSeparatesTheRules` then committed 19 of 20 valid changes. The evidence names the policy digests, so each new digest redraws the simulated judges' errors.
The miss had 5 of 8 endorsers, where the rule needs 6. With the earlier digests, 3 of 20,000 cases have that too.
The test now requires, of 20,000 cases, that each commits exactly if it has 6 endorsers, that 99.9% commit, and that the report counts exactly the commits among the first 20.

In `TestValidatorsRefuteInventedRejections`, a scripted judge did not tell the checker of its rejection. That went unnoticed while the commit preceded the rejection's confirmation. It now records it.

**Cost.** It needs the new policy revisions. Public ingress for SCTP, an unlisted protocol or port 0 alone is refused, and so is an action with a space.
