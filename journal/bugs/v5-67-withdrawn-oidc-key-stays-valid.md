# V5-67: A key that the issuer had withdrawn stayed valid

**Found by** a model that tested the gateway.

**Symptom.** 70 s after the issuer had removed a key, with `max-age=5`, a new token of that key was accepted.

**Cause.** `oidc.RemoteKeySet` fetches keys again only when no cached key verifies a token.

**Fix.** The gateway fetches the discovery document and the key set together, and uses them for `max-age` minus `Age`, between 5 seconds and 5 minutes. A cached token expires with its key set. A token that no key verifies still causes an early fetch.
A failed fetch now gives `unavailable`, and a key set that has moved is found (parts of V5-73).

**Tests.** `TestWithdrawnKeyExpiresWithItsKeySet`, which fails without the fix, and `TestKeySetAgeFollowsItsHeadersWithinLimits`.

**Cost.** An issuer's outage blocks its callers after at most 5 minutes; cached keys used to hide it.

**A trap.** Taking `no-store` literally would fetch for each request, and the limit of one request per second to an issuer would then refuse callers. Hence the 5 seconds.
