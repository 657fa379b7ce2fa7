# V5-66: `Location` revealed the credential in an upstream URL

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** A server at `/hooks/TOKEN` answered with the new object's `Location`, and the caller learned the token.

**Cause.** The gateway hid the URL's path in its own errors, but relayed headers and bodies unchanged.

**Fix.** In `Location` and `Link`, a URL below the server's becomes the gateway's path. Each token of the server's path is masked in all relayed headers, and in the body of a redirect or an error, which often quotes the request.

**Test.** `TestResponseOmitsThePathOfTheServerURL`, which fails without the fix.

**Cost.** An identifier in the path that looks like a token is masked too. An error body above 16 MiB is not relayed if the path has a token.

**What remained at first.** A successful body that quoted the server's URL was relayed as it was. The gateway cannot tell a credential from a project's ID, and masking that would alter results. The same holds for a successful MCP result.

**A mistake of the first version,** found by a model that tested the fix. It masked after the translation, and so also a server's name that equals a token (`TestLocationKeepsTheGatewaysOwnPath`).
It also missed two errors. `http.Client` parses `Location` before it asks whether to follow it, and quotes the whole URL if that fails, so the HTTP adapter now calls the transport itself (`TestMalformedLocationIsRelayed`).
And a remote MCP server's errors were not masked (`TestMCPErrorsOmitThePathOfTheServerURL`).

**Two more leaks,** found by a model that tested the second version. It masked only the targets of `Link`, and no longer a parameter such as `anchor` (`TestLinkParametersOmitThePathOfTheServerURL`).
And it masked only the text of an MCP error result, not `structuredContent`, `_meta` or a resource link (`TestEachMemberOfAToolResultOmitsThePathOfTheServerURL`).
The whole result is now masked as JSON. If that makes it invalid, as when a token is a number, only its text content is relayed. Both tests fail without the change.

**The last part.** Only the operator knows whether the path is a credential, and either default is wrong for someone. So a URL with a token now needs `secret_path`, or the gateway does not start.
With `true`, successful bodies, MCP results and the list of tools are masked too. A body is masked as a stream, so the limit of 16 MiB is gone. With `false`, nothing is masked, which ends the first cost above.
The tests are `TestSuccessfulBodyOmitsOnlyASecretPath` and `TestPathWithATokenMustBeDeclared`. The cost is one setting at the upgrade.

**Overlapping tokens,** found by a model that tested the clients. Tokens were replaced one after another, so `48151623` destroyed the match of `48151623-SECRET`, whose end was relayed.
The longest token at each position is now replaced in one pass (`TestTokenThatContainsAnotherIsMasked`).
