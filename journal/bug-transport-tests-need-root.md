# Two tests of the transport failed without root

Found by running the README's test command as an unprivileged user. d22e779 has the same tests.

**Cause.** They emulate a partition with a socket filter, which some kernels refuse on TCP sockets without `CAP_NET_ADMIN`.

**Fix.** They skip on that error alone.

**Tests.** `TestDeadPathIsRedialedBeforeTheSilenceTimeout` and `TestUnusedConnectionSendsNothingAndNoticesADeadPath`.

**Cost.** On such a kernel, only a run as root checks dead paths.
