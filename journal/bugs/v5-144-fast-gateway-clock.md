# V5-144: A gateway's clock that is 5 s ahead refuses approved calls

**Found** by a model that tested wrong clocks at gateways.

**How it showed.** For as long as the skew after each executed call, an equal call with a new key was refused for a conflict that did not exist.

**Cause.** A result is dated by the later of ledger time and its holder's clock, so new evidence looks older than the result. The gateway gives up after three generations.

**State.** Open. The ledger cannot tell a holder that is ahead from validators that are behind (V5-36), so the gateway must wait or report the skew.

**Test.** `gateway/fast-gateway-clock-refuses-approved-call` in `internal/knownbug/scripts`, as an expected failure.
