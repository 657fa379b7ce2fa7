# `TestQuietClientUsesOneIngress` failed on busy CPUs

Found in a test run. With six processes on one CPU, 15 of 360 runs sent only 5 to 8 of 9 requests to the first validator.

**Cause.** The test depended on wall-clock latency. The first submission set the client's mean, and a few delayed ones marked the ingress as slow, so the client chose another.

**Fix.** The test starts with a mean of one hour, and keeps its assertion. `TestClientAvoidsSlowIngressUntilItsExcessDecays` covers the avoidance with fixed latencies.

**Cost.** None.
