# An attribute named sensitive, or a long evidence file name, blocks a plan

- Found by a model that tested the connectors: `submit` exited with 1 for both.
- Causes: `"sensitive":true,"value":...` in a change's content is also the form of a sensitive output in a state. An unattested item's kind is its file name, which can exceed the 64 bytes of a kind.
- Fix: the description shows the flag as the string `"true"` and withholds the `value` beside it. The kind is truncated, and the name stays whole.
- Rejected: loosening the scan's rule, which would pass the output of `terraform output -json`.
- Tests: `TestAttributeNamedSensitiveHidesItsValueAndPassesTheScan`, `TestKindOfALongFileNameIsTruncated`.
- Cost: the content of a change with such an attribute differs, so a plan that was submitted before the upgrade must be submitted again.
