# V5-108: an S3 error under status 200 counted as an empty listing

Found by a model that tested the attestors' and the archive's use of S3.

**Symptom.** One listing was answered with an `<Error>` document under status 200. `recover` cached it as an empty directory, and failed with `t+1` intact stores.

**Cause.** The client library decodes any XML document as a listing. It likewise ignores the body of a successful upload, and such a document in place of a range counted as a truncated object, which is a loss.

**Fix.** The archive's HTTP transport accepts status 200 only with the expected root element for a query of the bucket, and only with an empty body for a write. A download whose body is an S3 error is an error that is no loss. The callers' retries then apply.
The first attempt checked every request, and broke role credentials, which the library fetches through the same transport with a `PUT` that returns a token. Only signed requests are checked now.
The second refused SeaweedFS, which answers the query for the location with another root element than AWS. Only the tests with mocks had run.

**Tests.** `TestUnexpectedBodyUnderStatus200IsAnError` and `TestErrorUnderStatus200IsNoTruncatedObject`.

**Cost.** Each page of a listing is parsed twice.
