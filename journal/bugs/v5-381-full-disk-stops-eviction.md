# V5-381: a full disk stops eviction

Found by a model that tested the fix of [V5-113](v5-113-backlog-fills-disk.md).

Eviction needs an open store, and a full disk prevents that. The first fix [lost entries](v5-380-full-disk-deletes-last-copy.md), and was removed.
