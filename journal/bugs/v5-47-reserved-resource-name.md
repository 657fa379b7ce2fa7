# V5-47: a change of the resource `#any resource` blocked unrelated claims

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

A tool call on that resource, under a standing approval, made the gate deny every change with a dependency.

## Cause

The reserved keys are the fingerprints of names, in the same space as those of resources.

## Fix

From version 5, `listWrites` removes the reserved keys from those that names yield. That includes `#standing`.

## Test

`TestEverySpellingOfAChangeOutdatesItsDependents` has both names, and a trailing slash.

## Cost

None.

## Rejected designs and wrong guesses

Refusing a resource that starts with `#` at admission would miss the affected names of an approval, and a part of the resource `/`. Comparing keys covers every source.
