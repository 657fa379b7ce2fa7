# V5-133: The approval of one path forwarded another, and a configured header caused a resend

**Found by** a model that reviewed the connectors, in package tests.

**Symptom.** With the route `POST /drop/{größe}`, the approval of `/drop/test` forwarded `/drop/production`. With `X-Idempotency-Key` in `headers`, a call was sent twice.

**Cause.** The gateway found wildcards with `\w`, which is ASCII, while `http.ServeMux` accepts any letter, so the value was in no argument. And net/http repeats a request with that header on a reused connection.

**Fix.** The pattern now matches any name between braces, so such a route works and binds its value. The resend ends with [V5-50](v5-50-http2-reset-repeats-call.md).

**Tests.** `TestApprovalCoversOnlyOneValueOfAnyWildcard` and `TestConfiguredIdempotencyHeaderRepeatsNoRequest`. Both fail without the fix.

**Cost.** Calls of such a route get another digest, so their pending approvals lapse.
