# C9x: `preflight` ignored the peers of a moved cluster

Found by a model that tested the fixes of consensus and membership. It passed another log's genesis. It also failed for a founder with a rotated key and an empty disk, and did not mention a missing first-start marker.

**Cause.** It asked only the API address in the log, and knew only the epochs in the data directory.

**Fix.** It tries each peer address that the validator would dial, then the log's API port on that host, then a TLS handshake on the peer port, whose protocol name has the log ID.
It takes later epochs from the local copies and from the other nodes' APIs. It warns of an empty data directory without a marker; that is no failure, because a reinstalled host is in the same state.

**Tests.** `TestPreflightChecksThePeersOfAMovedCluster`, `TestPreflightAcceptsARotatedKeyAfterTheLossOfTheHost` and `TestPreflightReportsAMissingFirstStartMarker`.

**Cost.** Up to 3 s more with a silent peer. If the API ports have moved too, the clock is reported as unchecked. A reinstalled host that can reach no API address of genesis needs `seeds` to pass with a rotated key.
