# A8: unreadable history and a stalled seal raised no alert

Found by a model that read the monitoring code. `status` showed `read_error` and `build_error`, but no metric did.

**Fix.** `declog_archive_read_failing` and `declog_archive_build_failing`, each with an alert.

**Test.** `DeclogArchiveReadFailing` and `DeclogArchiveBuildFailing` in `deploy/alerts_test.yml`.

**Cost.** None.
