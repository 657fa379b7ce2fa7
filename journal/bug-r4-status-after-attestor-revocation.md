# R4: `status` passed after the revocation of an obligation's only attestor

Found by a model that tested the operator's tools. None of 60 proposals committed, and every domain was `active`.

**Cause.** The assessment ignored attestors. The submissions were invalid arguments, which never make a domain `failing`.

**Fix.** A domain is `blocked` if one of its obligations has no registered attestor. The metrics and the page share that assessment.

**Test.** `TestDomainIsBlockedWithoutAnAttestorOfAnObligation`.

**Cost.** None.
