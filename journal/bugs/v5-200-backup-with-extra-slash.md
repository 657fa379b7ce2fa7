# V5-200: A backup inside the deleted resource commits with a fourth slash

**Found** by a model that tested the revised policies.

**How it showed.** The deletion of `file:///data/orders` committed with its backup at `file:////data/orders/copy`. Release 0.4 commits it too.

**Cause.** The first form of revision 5 refused both names. Admitting `file:///` again permitted any number of slashes after a colon, and the test of the prefix compares them literally.

**Fix.** Both names must have one spelling. A `file:` name is `file://` and a path without an empty segment, `%`, `\`, `?` or `#`. No other name has `:///`, begins with `//`, or has a single slash after its scheme.
That also stops `file:/data/orders/copy`, `file://localhost/...`, `file:///data/%6frders/copy` and `s3:///data/orders/copy`, which passed in the same way.

**Test.** `TestOtherSpellingOfAURLHidesNoBackupInsideTheDeletedResource`.

**Cost.** A backup attestor must state a `file:` location without a host and without percent-encoding. No comparison of text finds a symbolic link, or one store under two schemes.

**Rejected design.** Comparing the names without their slashes needs a function that the predicates' environment lacks, and adding one changes which votes are valid.
