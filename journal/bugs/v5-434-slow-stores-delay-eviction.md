# V5-434: with slow object stores, the files exceed 9/8 of a small hot window

Found while the case of [V5-433](v5-433-eviction-checks-skipped-history.md) was repeated. Open, and no fix was attempted.

## How it showed

Four validators had windows of 20 MiB and segments of 64 KiB, and each request to an object store took 0.2 s. One rebuilt its store, while clients submitted 1.5 MB a second.
The files of the other three peaked at up to 1.61, 1.12 and 1.57 of the window in three runs, of which the first preceded the fix of V5-433. Of 65 proposals, 54, 40 and 50 committed within 10 s.
A build from before [V5-430](v5-430-eviction-trusts-unread-objects.md), which ran beside the third, peaked at 1.02 and committed all 65. The machine was overloaded in all runs.

## Probable cause

The check of V5-430 reads four trailers at a time, and a validator follows the log while its eviction awaits them. That is not confirmed. The check stays, because it prevents a loss of data.
