# V5-488: two tests failed in a full run, although the product was right

Found by a run of all tests.

**The simulator.** `TestValidatorOlderThanRetentionJoinsOnlyWithEmptyDirectories` stands for deleted hashes by dropping requests for consistency proofs. The peers still used those hashes to compare the returning validator's certificate with their log.
If that read succeeded, they proved the second history and rightly stopped admitting. That happened on seed 7 before V5-432, and also on seed 0 after it.
The test now drops that certificate too. Its checks are unchanged, and it passes on seeds 0 to 15.

**The local cluster.** `TestSimulationThatIsReinstalledFromCopiesBeginsNoLogUnlessFormatted` had one minute for everything, and on busy CPUs the calibration before its first step took longer. It now has the three minutes of most of its neighbors.
