# SC1: after an overload, one liar kept a Go client paced

Found by a model that tested the archive. A regression of the shared backoff of P14.

**Symptom.** One of 12 validators refused every `Submit`. After 15 s of slow evidence, up to a third of the clients committed nothing for as long as they started calls.

**Cause.** Once three endpoints had started the pacing, one renewed it. Each turn went to the newest call, which began at the first preferred ingress: the liar.

Two more ways to control the rate showed on mocks with `f` = 4. Three liars could start the pacing. And if all three preferred ingresses refused, each call backed off at each of them,
and their refusals kept the window at four calls: 784 of 800 calls timed out without any pacing.

**Fix.** Pacing starts and lasts only while more than `f` endpoints, and at least three, have refused within 5 s. A paced call begins at an ingress that has not.
An ingress that has refused eight times over 3 s without admitting anything is suspect, so later calls avoid it. None of the 800 calls then times out.

The window still shrinks after signals from three endpoints. A client asks about nine, so a quorum of `f+1` would disable the window in large clusters.

**Tests.** `TestLiarsDoNotProlongPacing`, `TestPacingNeedsMoreRefusersThanMayLie`, `TestPacedAttemptAvoidsTheIngressesThatRefused` and `client/refusalstreak_test.go`.

**Cost.** In a total overload a paced client sends about 0.75 requests per second, and connects to more validators over time. The larger `f` is, the more rarely a client is paced.
