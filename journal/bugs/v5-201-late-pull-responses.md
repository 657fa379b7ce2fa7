# V5-201: Late responses to pulls kept a slow link full

Found by CI: `TestBacklogOfAdmittedProposalsDoesNotEscalate/slow_links` failed from ccfda64e on.

## How it showed

Three simulated validators receive evidence at 4,000 bytes per second, and 100 proposals arrive at once. Requests were still undecided after 200 s.
One of the three sent over 1,000 pull requests per 10 s for a minute, and nearly all of its pulls timed out.

## Cause

The timeout and the hedge delay of a pull follow the response time of one measured request. A full link drops most responses, and so mostly that one.
The estimate then stayed near 0. Each pull of a bundle asked up to 8 sources and ended after 1 s, while the link's queue was 4 s long. The responses that did arrive were discarded, and the retries kept the link full.

The first suspect was the logic of ccfda64e, but that commit does not touch the timing of pulls. With four other seeds, the unfixed run ended at 146 to 192 s, so the test was close to its limit. Which change of that commit tipped this seed was not isolated.

## Fix

Each request that asked several sources and timed out without any response is measured too, by its first late response. That time extends the timeouts and hedge delays of the next 16 s.
A slow source cannot raise it while another source of the request answers. The test's seed and those four now end at 92 to 117 s.

## Tests

The test above, unchanged, and `TestLateResponseExtendsTheTimeoutAfterALostMeasurement`. `TestLateSourceDoesNotExtendTheHedgeDelayWhileAnotherAnswers` is the twin.

## Cost

For 16 s after such a response, a silent source is replaced later, after up to about 10 s. Reads of the archive from peers use the same code.
