# N67: one client's expiring requests stopped the log

Found by a model that tested overload.

**Symptom.** Claims or proposals that expired between admission and ordering stopped all proposals for minutes, or replaced leaders.

**Cause.** A request that the ledger ignores is charged to its honest ingress's quota of block space, and earns no credit. Above half of the quota
the ingress withheld the attempts of all clients. Claims were never withheld, so they also took the half that votes need. An idle log refunds 2 KiB per second.
Copies of one claim have the same effect without any expiry.

**Fix.** The ingress repeats the quota's charges and credits by client (`load.Debts`), so the reason for the waste does not matter.
It refuses a client whose debt exceeds an eighth of the room for attempts, and drops that client's queued requests. Claims and governance actions
are withheld above three quarters of the quota. While it refuses a client or withholds attempts, the ingress requests blocks, which refund the quota.

In the simulator, 32 colluding clients still took the whole quota. The ingress therefore also drops a queued claim once it has expired, and refuses nobody for a debt of up to 1 KiB, which ordinary claims can cause.
While the debts together exceed the unused quota, which takes about nine clients, it refuses any claim above an eighth of that, with a retryable error.

**Rejected.** A refund by local time would make followers accuse honest leaders. A minimum lifetime would refuse legal input and cover only one cause.

**Tests.** `TestRequestsWithoutEffectDoNotStopOtherClients` and `TestExpiringClaimsOfColludingClientsDoNotStopOtherClients` in `internal/lab/sim`.

**Cost.** A client that wasted about 230 KiB at one ingress gets a retryable error there for some seconds, in which the log runs at its full block rate. No format changes.
