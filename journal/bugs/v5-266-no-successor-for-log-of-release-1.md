# V5-266: a log of release 0.1 got no successor without data from after its upgrade

A model that tested the operators' tools found it: `successor --genesis` exited with `a successor has a configuration of protocol version 1`.

**Cause.** The successor began as a copy of the surviving configuration, which was genesis. Later receipts supplied operators, validators and parameters, but not the protocol version.

**Fix.** `successor` applies the operations of `governance apply --upgrade` to a surviving configuration of version 1, which also converts its profiles.

**Test.** `TestUpgrade` builds a successor from the saved genesis of release 0.1.
