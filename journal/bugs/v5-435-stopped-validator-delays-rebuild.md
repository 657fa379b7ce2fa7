# V5-435: one stopped validator delays the rebuild from the hot windows

Found by a model that tested the archive. Open: it was found at the end of the round, and no fix was attempted. No data was lost.

## How it showed

One of five validators was stopped, and three others lost their objects of four segments, so that `t` objects of each remained. After 25 s, none of the 12 objects was rebuilt, in three runs, of which one used an earlier build.
Eviction is suspended meanwhile. In one run the windows filled, and none of 40 proposals was decided. With all validators running, which leaves `t+1` objects, the rebuild took 8 s.

## Cause

`repairFetcher` asks for the objects before it uses the hot windows. With `t` rows, the stopped validator's could still complete the fetch, so the fetch awaits it for the 10 s of `read.FetchTimeout`. That recurs for each part of a segment.

## Test

`TestStoppedValidatorDelaysARebuildByAtMostOneTimeout` is expected to fail. In virtual time, the rebuild from `t` objects and the hot windows takes 11 s if all validators run, and 165 s if one is stopped. With half the timeout, it takes 85 s.
