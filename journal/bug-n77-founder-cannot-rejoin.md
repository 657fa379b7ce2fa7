# N77: some founders did not rejoin after a lost disk

Found by a model that tested membership changes.

**Symptom.** With an empty disk, a founder that had rotated its key exited at once. The last remaining founder stayed in epoch 1.

**Cause.** The key was checked against genesis before any epoch was fetched. And epochs were only pulled, from addresses in genesis, none of which still answered.

**Fix.** A node with an unknown key and no seeds waits 10 s for a later epoch before it exits. Each validator delivers the epoch proofs to the peer port of its disconnected peers. The proofs verify from genesis, so the sender needs no trust.

**Rejected.** Learning the epoch from inbound peer connections. The lower index dials, so index 0 gets none. Delivering to the API failed for [moved clusters](bug-h6-moved-validator-misses-epoch.md).

**Tests.** `TestFounderWithRotatedKeyRejoinsAfterLosingItsDisk` and `TestLastFounderRejoinsAfterLosingItsHost`.

**Cost.** A wrong `key_file` is reported after 10 s. While a peer is disconnected, a validator makes up to two connection attempts a second. The peer port has one new protocol, which accepts any key.
