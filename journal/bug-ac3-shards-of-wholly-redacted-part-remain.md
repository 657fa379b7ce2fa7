# AC3: peers kept the shards of a wholly redacted rationale part

Found by a model that read the archive's code, and reproduced in a unit test. The shards were withheld, but stayed in the object stores.

**Cause.** A holder deletes a shard only when it receives another for the same page. The custodian omitted a part without remaining texts, so its last pages were never replaced.

**Fix.** After a redaction, the custodian adds empty parts until it has as many as it stores.

**Test.** `TestHoldersReplaceTheShardsOfAWhollyRedactedPart`.

**Cost.** Each holder stores a shard of an empty part in place of the old one.
