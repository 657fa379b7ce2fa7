# CA15: the JavaScript client retried an oversized bundle

Noted as a lead by a model that tested the clients. A bundle of 30 MiB was refused only after about 27 s, which can exceed a caller's timeout.

**Cause.** It did not check `max_bundle_bytes`, and uploaded the bundle until enough validators' refusals had arrived.

**Fix.** It uploads no such bundle. It asks validators for later epochs, which may have raised the limit, and fails with `invalid_argument` once more than `f` have shown none that admits the bundle.

**Test.** `verifier-js/check-client.js`.

**Cost.** The refusal needs answers from more than `f` validators.
