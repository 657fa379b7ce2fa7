# CB9: an apostrophe in a CEL comment made JavaScript reject valid receipts

Found by a model that tested the connectors. It was a remainder of CA1.

**How it showed.** With such comments around a call of `matches`, `verifier-js` answered `entry names the wrong domain or policy`.

**Cause.** `replaceCalls` took the text between the apostrophes for a string, and left the call to JavaScript's `RegExp`.

**Fix.** It skips comments and raw strings.

**Tests.** `TestJavaScriptAgreesOnCommentsAndRawStrings`.

**Cost.** None.
