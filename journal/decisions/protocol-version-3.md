# Protocol version 3

A restart executes the blocks since the last snapshot again. If a corrected rule applied to them, all validators would agree on new entries at old indexes.
So the ledger selects its rules by the version in the block header. Configurations, profiles and entries stay at version 2, which spares a signed step and a second copy of the ledger.

Commit d22e779 recorded what the tests compare with:

- `internal/protocol/ledger/testdata/version2` has one history for each rule that differs, and three of random load. Each makes a snapshot at every block, so a checkpoint covers the whole state.
  The script can also record that commit's own ledger tests, which are too large to keep.
- `integration/testdata/version2` has a cluster of 8 validators at a SIGTERM and at a SIGKILL.

A check that becomes more lenient needs the gate as much as a stricter one, because a liar can have ordered the bytes that it now accepts.

**Cost.** All validators stop once, and verifiers of d22e779 refuse the new checkpoints.
