# The last changes of release 0.4 on separate machines

## Questions

One machine cannot carry 2,000/s with 64 validators, and has neither real links nor stolen CPU time. Three fixes were therefore shown only in simulation or by counting bytes:

1. Do smaller pushes and fewer polls lower the latency, and raise the highest rate, against release 0.3?
2. Do timeouts that follow the quorum's delay end the leader changes without one of three zones, and the timeouts across regions?
3. Were the undecided proposals of `planned-change` caused by the memory that judge calls held?

After the first set, two questions remained:

4. Does the admission window that follows the storage delay shorten the tail, in three alternating runs, and is any row of the fault table worse than before?
5. Is any confirmed entry lost in a real power loss, which drops the unsynced writes that a killed process keeps? Sixteen validators suffice for that.
