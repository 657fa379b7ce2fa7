# Y8: `preflight` failed a reinstalled founder of a moved cluster

Found by a model that tested the fix of C9x. It refused a later validator's name in `[peers]`, although the node then rejoined.

**Cause.** It asked only `seeds` and the log's API addresses for later epochs.

**Fix.** It also asks the hosts in `[peers]`, at the log's API ports.

If a name or its own key is still unknown, it listens on the peer port, where validators deliver the epochs as to a running node.

**Test.** `TestPreflightOfAReinstalledFounderFindsTheEpochsOfAMovedCluster`.

**Cost.** One more request for each moved peer. `preflight` takes 10 s to report a wrong name or key.
