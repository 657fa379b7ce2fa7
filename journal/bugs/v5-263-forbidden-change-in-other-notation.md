# V5-263: A forbidden change could be approved in another notation

**Found by** a model that tested the clients and connectors.

**Symptom.** Port 22 from `0.0.0.0/00`, the protocol `06`, and a grant on a pattern of 1,100 wildcards escalated instead of being refused. After the approval, the provider sent all three.

**Cause.** What the mapping could not parse or fit became a gap in place of the change, so no policy judged it.

**Fix.** A protocol's number is normalized. A new rule is an error unless its CIDR is valid and its protocol is a known name or number. A change that does not fit is an error too. An invalid rule in the state can still be removed.

**Test.** `TestForbiddenChangeEscalatesInNoNotation`.

**Cost.** A grant on a resource of over 1,024 bytes cannot be approved.
