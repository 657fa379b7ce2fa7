# Y8: `preflight` failed a reinstalled founder of a moved cluster

Found by a model that tested the fix of C9x. It refused a later validator's name in `[peers]`, although the node then rejoined.

**Cause.** It asked only `seeds` and the log's API addresses for later epochs.

**Fix.** It also asks the hosts in `[peers]`, at the log's API ports.

**Open.** If the API ports have changed too, it needs `seeds`. A running node instead receives the epochs on its peer port, which was not attempted for `preflight`.

**Test.** `TestPreflightOfAReinstalledFounderFindsTheEpochsOfAMovedCluster`, with an expected failure for the remainder.

**Cost.** One more request for each moved peer.
