# N111: clients refused a bundle within a raised limit

Found by a model that tested the clients. A machine with only genesis refused 17 MiB on every try after `max_bundle_bytes` was raised to 32 MiB, because it asked no validator before the check.
`Submit`, `SubmitDetached` and `declog submit` now learn the epoch in force before they refuse a size.

**Test.** `TestNewClientSubmitsABundleWithinARaisedLimit`. **Cost.** That refusal needs the cluster.
