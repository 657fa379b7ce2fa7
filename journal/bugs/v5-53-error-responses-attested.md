# V5-53: Error responses were attested as a verified backup and as "no hold"

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** S3 answered a listing with an `Error` document under status 200, and the deletion of three objects without a copy committed. A proxy's 404 for a namespace hid its legal hold.

**Cause.** Both sources took the absence of a recognized error for an answer. minio-go decodes any XML as an empty listing, and the Kubernetes source took any 404 for an absent object.

**Fix.** A transport under the S3 client requires status 200 and the complete document of each operation. A listing needs `IsTruncated`, and each object its key, time and size.
A Kubernetes object is absent only if the response is the API server's `Status` with that type and name. An object must have the requested name, and a list its `items`.
The sources' HTTP/2 connections now also have a health check (part of V5-72), without a test.

**Tests.** `TestS3SourceAcceptsOnlyTheCompleteDocumentOfEachRequest` replaces each response of a query in six ways. `TestOnlyTheAPIServerReportsAnObjectAsAbsent`. Both fail without the fix.

**Cost.** Each S3 response is parsed twice. This was not measured.

**A surprise.** On the old code the new test did not just fail: a successful status other than 200 for a legal hold crashed the attestor, because minio-go then returns neither a value nor an error.
