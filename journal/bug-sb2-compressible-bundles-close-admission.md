# SB2: one client's compressible bundles closed admission for the others

Found by a model that tested the fix of N84. d22e779 has it too.

**Symptom.** With 512 MiB and judge calls of 30 s, one client's audit logs of 16 MB delayed clients with one small proposal by 9 to 14 s.

**Cause.** Admission counted the packed size of pending bundles, but readers hold the uncompressed content until they vote.
The client's share of bytes never applied, so the live heap filled, and the limit on all pending proposals fell to 8.

**Fix.** A validator counts the uncompressed size of each pending bundle that it has verified, so a liar cannot inflate it. The delay is now at most 1.0 s.
The ledger has only the packed size, which still counts at a validator that lacks the bundle 2 s after its storage.

**Test.** `TestBundleUnpackedAfterItsStorageIsCountedAndRefundedUncompressed`.

**Cost.** A client can have no more compressible large bundles pending than incompressible ones.
