# MD6: a start did not wait for the watermark in the object store

Found by a model that fixed MD1. Four validators were restored with their watermark directories while their external object stores' watermarks were corrupt. They decided index 0 again. A slow or unreachable store had the same effect on the check.

- **Cause.** A regression of the fix of [C2x](bug-c2x-corrupt-watermark-needs-quorum.md). Every record but the local watermark counted as the object store's, so reading `watermark.epoch` ended the wait.
- **Fix.** Only the object store's copy ends it. The same processes now sign nothing, and name the corrupt object.
- **Test.** `TestLocalRecordsDoNotReplaceAnUnreadObjectStore`.
- **Cost.** As documented, and as in d22e779: a process that starts without its object store waits for more than `t` recovered peers.
