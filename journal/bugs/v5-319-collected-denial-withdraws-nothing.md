# V5-319: A denial beside an approval withdrew nothing

**Found by** a model that tested the connectors.

**Symptom.** A second owner denied a committed change. A new submission was refused, but the commit still passed the gate, and a gateway's retry was forwarded.

**Cause.** The attestor dates an item at its oldest approval, so the item with the denial was not newer than the committed one. The gateway checked only that some record still met each obligation.

**Fix.** If a denial contradicts such an item, the attestor adds a second one with the denials and the current date. The gateway also ends an authorization on a contrary record that its own evidence did not have.

**Tests.** `TestDenialBesideAnApprovalIsAlsoAttestedAtTheCurrentTime` and `TestRetryDoesNotUseACommitAfterCollectingADenial`.

**Cost.** One more item beside a denial. The first still has all records.

**Not chosen.** Dating the joined item at the query would renew a used approval wherever judges tolerate a denial. Moving the denials out of it would let a proposer omit them.

**Gaps,** found by a model that tested the fix: a pending record waived a later denial ([V5-400](v5-400-pending-record-waives-denial.md)) and ended an approval ([V5-401](v5-401-pending-record-ends-approval.md), a regression), `revoked` withdrew nothing ([V5-402](v5-402-revoked-approval-withdraws-nothing.md)), and a retracted denial still blocks ([V5-404](v5-404-retracted-denial.md)).
