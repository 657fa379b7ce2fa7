# L5: a simulation that was installed again from the output of `init` had two commits at index 0

A model that tested operations found it. After all four hosts were replaced with copies of their initial directories, another proposal committed at index 0.

## Cause

A blank safety file is bound to its inode, so a copy has no effect. Simulation logs had an exception, so that the output of `init` could be copied and started: a copy counted once all validators had answered without a block.
A cluster that is reinstalled everywhere gives the same answers.

## Fix

The exception is deleted. A copied directory needs `declog format` on its host, as in a log with real judges. Directories that run where `init` or `dev` wrote them keep their valid blank files.

## Test

`TestSimulationThatIsReinstalledFromCopiesBeginsNoLogUnlessFormatted` replaces the simulator's test of the exception. The script is `operations/reinstalled-simulation-forks`.

## Cost

One more command on each machine of a simulation.
