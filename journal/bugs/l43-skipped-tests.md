# L43: tests that skip without a kernel feature or Python

A model that did not write them checked the skips.

**Verdict: no assertion is weaker.** The packet filters skip only on `EPERM`, the checks of `TCP_RTO_MAX_MS` only if the kernel cannot report that option, and the Python agent's tests only without Python 3.9.
As root on Linux 6.18, the tests of partitions and retransmissions in `judge/remote`, `internal/net/transport` and `examples/agent`, and those of the Python agent, passed without a skip.

**What remains.** `.ci/run` does not report a skip. On a machine without those features, it passes without these tests.
