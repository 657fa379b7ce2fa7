# LD1: an invalid port range evaded `no_public_exposure`

Found by a model that tested the [fix of LB2](bug-lb2-mistyped-direction-evades-rule.md).

**Symptom.** Operators could approve TCP from a public /24 with the ports -1 to -1 or 22 to 0, which an executor may read as all ports. They could also approve protocol 132, for which AWS ignores the ports.

**Cause.** Only `match` validated the range and the protocol, and an approval skips it.

**Attempt, in commit 0e2e9e2e.** For a public address, revision 3 requires TCP or UDP with an ascending range of integers that ends between 1 and 65535, or a listed protocol without ports: ICMP, IP-in-IP, GRE, ESP or AH.

**Test.** `TestInvalidPortRangeOrUnknownProtocolDoesNotEvadeARule`.

**Cost of the attempt.** It needs the new policy revision. Public ingress for SCTP, an unlisted protocol or port 0 alone is refused.

**Open.** With that policy, `TestOfflineRunSeparatesTheRules` committed 19 of 20 valid changes instead of all, so the attempt was undone. The miss was a deletion with 5 of 8 endorsers, so the rule did not refuse it; apparently the new policy digest in the evidence redraws the simulated judges' errors. `TestInvalidPortRangeOrUnknownProtocolDoesNotEvadeARule` is expected to fail.
