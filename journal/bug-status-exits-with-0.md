# `status` exited with 0 on a cluster that could not commit or serve its history

Found by the models that reported N1, N2, N3, N19 and N67.

**Cause.** `status` judged only the domains, from causes that the ledger knows.

| State | Fix |
|---|---|
| Entries that no verifier accepts (N1), or that cannot be read (N2) | `status` reads and verifies the first, the last and three other entries |
| An unreadable segment elsewhere (N2) | A validator repeats a failed archive read, and reports `read_error` after 5 s. More than `f` reports are a problem |
| A second history of an earlier committee (N3) | A validator of another epoch is not ready, and a ready quorum of an earlier epoch is a problem |
| Sealing has stopped (N19) | A validator reports `build_error` after 5 s. It is a problem once no quorum remains |
| Used-up quotas of block space (N67) | A validator reports all domains as `failing`, and the majority decides |

A sample cannot find every unverifiable entry; `audit` does.

**Tests.** `history_test.go` in `health`, and `status_test.go` in the simulator.

**Cost.** Five pages of the log per `status`, and up to 10 s if one is unreadable.
