# OB1: the handover omitted spooled rationales

Found by a model that tested the operator's tools. A validator was replaced because its bucket refused uploads. `member handover` succeeded, and its rationales of all evicted entries were lost.

**Cause.** Those texts were only in its spool. A departed validator served its hot window and its object store, and uploads nothing.

**Fix.** The successor also copies the spool, before the object store, which may be unreadable.

**Test.** `TestSpooledRationalesAreHandedOver`.

**Cost.** One more request per handover, and one per spooled part and segment.
