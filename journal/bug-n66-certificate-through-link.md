# N66: a certificate written through a link was readable by all

Found by a model that tested the clients. `durable.WriteFile` created the target of a dangling link with the link's own mode, 777. It now uses the caller's.

**Test.** `TestWriteFileCreatesTheTargetOfALinkWithTheGivenPermissions`. **Cost.** None.
