# Release 0.4 on separate machines

## Questions

One machine of 32 cores holds less than 1,000 decisions/s with 64 validators, and its rounds wait for CPUs instead of links. It leaves three questions that need one machine for each validator:

1. At 2,000/s, which step sets the p99, and what limits the rate?
2. How many message delays does a decision take across three regions, with real TCP?
3. Do commits continue at 2,000/s when a zone is cut off?
