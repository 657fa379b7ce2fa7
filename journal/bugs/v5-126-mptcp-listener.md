# V5-126: CI fails on a kernel with MPTCP

**Found** by a model that ran CI on a newer kernel. `TestDialTimeoutIsAnOutage` failed every time with `operation not supported`.

**Cause.** Go listens on an MPTCP socket wherever the kernel has one, and that socket accepts no `SO_ATTACH_FILTER`. The test attaches a filter to a listener, so that connection attempts time out.

**Fix.** That test listens on plain TCP. Its assertion and timeouts are unchanged. It failed on release 0.4 and passed with the change, on the same kernel.

**The product's socket options** are `TCP_INFO`, `SO_LINGER`, `TCP_RTO_MAX_MS` and `TCP_USER_TIMEOUT`. None is set on a listener. Go dials plain TCP, and a listener gives a plain TCP socket for such a connection.
The tests that attach a filter to an accepted connection pass on this kernel, which confirms that.

**Rejected.** `GODEBUG=multipathtcp=0` in CI would have left the README's test command failing.
