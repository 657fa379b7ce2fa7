# A template's variables, a number and a URL's token entered the log

Found by a model that tested the connectors.

**Symptom.** `declog log` printed all three.

**Cause.** Any JSON with `"Statement"` counted as an IAM policy, only strings were collected as sensitive, and a URL under a descriptive name was shown.

**Fix.** A policy may have only IAM's members. Sensitive numbers other than those from -1 to 1 are hidden everywhere. URLs with a user name, query or fragment are withheld. In user-defined maps, the only identifiers shown are ARNs, IP addresses and network IDs.

**Test.** `TestUnmarkedSecretsStayOutOfChanges`.

**Cost.** Operators see fewer values.
