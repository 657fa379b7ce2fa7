# V5-65: The MCP proxy rounded large integers in a result

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** A tool returned the ID 1234567890123456789, and the caller got another number.

**Cause.** The SDK decodes `structuredContent` and `_meta` into `any`, so each number became a float64.

**Fix.** Both transports keep a copy of a call's response. Each content block, `structuredContent` and each member of `_meta` is relayed from that copy.

**Tests.** `TestRemoteResultKeepsItsNumbers`, `TestChildOfEachProtocolVersionReturnsItsExactResult`.

**Cost.** A result is held twice and decoded twice.

**Not chosen.** Wrapping the SDK's connection would hide its unexported interface, through which it sets the protocol version's header.
The schemas of `tools/list` still pass through float64; the gateway refuses arguments above 2^53-1 in any case.
