# CA14: on a slow link, `audit` reported that no quorum confirmed the end of the log

Noted as a lead by a model that tested the clients.

**Cause.** The confirmation had 5 s, whatever the link and `--timeout`.

**Fix.** It continues during the unconfirmed read, and then for three times that read's duration, up to half of `--timeout`. A stopped cluster on a fast link still takes 5 s.

**Test.** `TestOnlyAStoppedClusterHasAStaleEnd`.

**Cost.** On a slow link, `audit` needs up to half of `--timeout` to report a stopped cluster.
