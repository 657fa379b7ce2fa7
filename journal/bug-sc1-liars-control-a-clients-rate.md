# SC1: after an overload, one liar kept a Go client paced

Found by a model that tested the archive. A regression of the shared backoff of P14.

**Symptom.** One of 12 validators refused every `Submit`. After 15 s of slow evidence, up to a third of the clients committed nothing for as long as they started calls.

**Cause.** Once three endpoints had started the pacing, one renewed it. Each turn went to the newest call, which began at the first preferred ingress: the liar.

Two more ways to control the rate showed on mocks with `f` = 4. Three liars could start the pacing. And if all three preferred ingresses refused, each call backed off at each of them,
and their refusals kept the window at four calls: 784 of 800 calls timed out without any pacing.

**Fix.** The pacing is undone. Requiring more than `f` refusers within 5 s ended the starvation, but not SC3.
An ingress that has refused eight times over 3 s without admitting anything is suspect, so later calls avoid it.

The window still shrinks after signals from three endpoints, so three liars can slow a client until it suspects them. A client asks about nine endpoints, so a quorum of `f+1` would disable the window in large clusters.

**Tests.** `TestLiarsDoNotProlongAnOverload` and `TestClientLeavesPreferredIngressesThatAlwaysRefuse`.

**Cost.** In a long overload a client connects to more validators. SC3 has the cost of undoing the pacing.
