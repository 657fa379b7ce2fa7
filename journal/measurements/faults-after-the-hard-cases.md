# Faults after the hard cases

The third independent check of version 6, by a model that wrote none of the code. It is in progress, and has found [V6-300](../bugs/v6-300-repeated-dissent-without-rationale.md).
