# Checks of release 0.4

## Fault runs

These seeds for `declog chaos --validators 64` were drawn at random before any run: 621467306, 234533868, 865745963.
Each ran once at commit b961a816, at the default rate and duration, on an otherwise idle machine of 32 cores. All three passed, in 95, 95 and 103 s.

## The main job and the upgrade

At the same commit, the README's `submit`, `verify` and `log` worked on `declog dev --validators 64`.

Three clusters of 64 validators ran release 0.3 at 200 proposals/s for 5 s, were stopped with SIGTERM, and started with the new binary.
From the signal to the next verified commit they took 3.3, 2.9 and 3.3 s, of which the stop was 1.1 s. The target is 10 s. `audit --receipt --to 20` passed with a receipt of 0.3.
On only 4 cores and after SIGKILL, an earlier commit took 8.6 to 16.5 s, as long as a restart of 0.3 itself.

## Cost

[One machine with claims](../measurements/earlier-performance.md#one-machine-with-claims) has the runs. The median CPU time per decision rose from 50.6 to 55.4 ms, or 9%, for all of the release's changes together.
The target for the validation of claims alone was 3%, and its share was not measured separately. In the warm-ups, 0.3 took 66.6 ms and 0.4 took 58.2 ms.

## A mutant that depended on the schedule

At b8266b6d, the mutant without the record checksum survived `TestCorruptRecordsAreNeverServed`, which inverts bits at random offsets and had detected it under earlier schedules.
The mutant now names `TestDamageToAnyFileIsRepaired`, which without the checksum returns wrong data for each of five log segments. Both tests are unchanged.
