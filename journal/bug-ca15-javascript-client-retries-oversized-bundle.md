# CA15: the JavaScript client retried an oversized bundle until its timeout

Noted as a lead by a model that tested the clients.

**Cause.** It did not check `max_bundle_bytes`, and took the refusal of the upload for a temporary failure.

**Fix.** It uploads no such bundle. It asks validators for later epochs, which may have raised the limit, and fails with `invalid_argument` once more than `f` have shown none that admits the bundle.

**Test.** `verifier-js/check-client.js`.
