# V5-104: `preflight` passed a host that cannot work

Found by models that tested the operators' tools and the manual.

**Symptom.** It exited with 0 for an fsync of 1 s, a disk below the hot window, an agent of another judge version, and an `api_listen` at which nobody looks for the validator.

**Cause.** The first three were only warnings, and it never dialed its own addresses.

**Fix.** They fail. The fsync fails above half of `leader_timeout_ms`, at which a new leader cannot prove progress in time, and still only warns above a tenth. The host probes its own addresses with the function that probes its peers. A timeout of that probe only warns, because some networks do not route a host to its own public address.

A review asked to compare with the judge version in force. A validator's key may read the epochs but not the configuration, and no node runs before the first start. So the check fails closed on the epoch's version, and `--judge-version` names a later one.

A second tester swapped `peer_listen` and `api_listen`, which passed, because all ports answered alike. A request for the API address that arrives at another listener now gets status 421.

**Tests.** `TestUnusableDiskFails` and `hosts.txtar`. That script now sets a small hot window, and expects a failure where it expected the warning.

**Cost.** A host with less free space than its hot window, 64 GiB by default, now fails. After a switch of the model, the command needs the flag.
