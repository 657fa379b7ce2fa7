# CE4: `lookup` hid a public CIDR

**Found** by a model that tested the connectors' fixes.

**Symptom.** Operators approved port 22 from `0.0.0.0/0`, and saw only `(unknown)`.

**Cause.** The library's `lookup` needs three arguments and a wholly known map.

**Fix.** `terraform/functions.go` selects the element itself.

**Test.** `TestKnownCIDRsPassThroughLookup`.

**Cost.** None.
