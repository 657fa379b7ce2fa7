# CPU time and bandwidth in the simulator

## Problem

Clusters collapsed on real machines while every simulator seed passed. In each collapse, lateness caused extra work, which caused more lateness.
In the simulator extra work was free, so the loop had no second half.

## Options

| Option | Result |
|---|---|
| Time each callback on the host | Not built: a seed would no longer replay |
| Let the product declare the cost of each job | Not built: estimates for tests in the shipped code, at every call |
| Charge at the simulator's own seams | Chosen. It needs only a getter for the log size in the product |

A node has one loop that serves the ordering lane first, three workers and a link of 400 MB/s in each direction, which drops messages after 4 s of backlog.
A test multiplies the costs by a factor, so that tens of requests per second saturate a node. The model is off by default, because the other scenarios
inject delays directly; turn it on with `limitResources` to test overload.

| Event | Cost | Basis |
|---|---|---|
| Finalized entry | 70 us on the loop, 35 us on a worker | Profile of 64 validators: the loop; storage and archive |
| Judgment | 150 us | The same: 4.3 CPU-ms for 28 panel members |
| Submission | 1.4 ms | The same: the ingress |
| Signing; verifying | 20 us; 25 us | Estimated for Ed25519, verified in batches |
| Callback; message; job | 2 us; 5 us; 30 us | Estimated |
| Received byte: ordering; bulk | 10 ns; 2 ns | Estimated |

## Limits

A message is charged in full on arrival, so the model rewards sending less, but not discarding earlier. A job costs the same whatever its batch holds.
Garbage collection is not modelled. The factor also scales the cost of a round, so a very large one saturates an idle cluster.
