# The secret scan panics on a truncated escape

- Found by a model that tested the archive: `submit` panicked on evidence that ends in `%a`, and now and then on random binary items.
- Cause: `unescapeText` accepted fewer hexadecimal digits than it then skipped, after `%`, `\x` and `\u`.
- Fix: `parseASCIICode` requires every digit.
- Tests: `TestTruncatedEscapeIsKeptAsText`, `TestTruncatedEncodingCausesNoPanic`. `FuzzScanContent` found no other panic in 13 million inputs.
- Cost: none.
