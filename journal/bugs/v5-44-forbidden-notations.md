# V5-44: four forbidden notations passed the shipped policies

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

Grants committed with a policy variable, the control character U+0085 or the segment `..;` in a statement resource. So did the deletion of `bucket/orders//` with its backup in `bucket/orders/copy`.

## Cause

Each policy had its own pattern for ambiguous names, and applied it to some of its names only.

## Fix

The access, firewall, deletion and tool-call policies use the same patterns for control characters and dot segments, on the change's resource, each statement resource and a backup's location. A policy variable escalates a grant and refuses the others. Firewalls and deletions also refuse empty segments.

## Test

`TestNoPolicySupportsAnAmbiguousName` and `TestEmptySegmentHidesNoBackupInsideTheDeletedResource`.

## Cost

The policy gets a new revision, so a running log needs `--shipped-policies` and new votes. An object whose key really has such a segment cannot be deleted under the shipped policy.

## Rejected designs and wrong guesses

Refusing every `//` would refuse `s3://vault` and the full resource names of Google Cloud. Grants and tool calls keep empty segments, because restrictions and conflicts normalize them.
