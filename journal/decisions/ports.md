# Ports of local clusters

A validator in a test failed to start with `address already in use`, right after its port had been probed as free by listening on it and closing the listener. That has two races:

- Another process can draw the same port before the validator listens.
- A concurrent fork copies the probe's listener and keeps it open until its exec. In a loop beside two forking goroutines, 1.5% to 2.7% of the listens failed, and the port stayed busy for up to 35 ms under load.

Which of them occurred is unknown. Retrying with new ports would need a new genesis, and passing listeners to the children would let a killed validator accept connections.
So `internal/lab/ports` binds a socket that never listens, sets `SO_REUSEADDR` afterwards and keeps it until the process exits. No other reservation gets the port, and the validator can listen and restart.
Reserving and then listening failed in none of 1,500 tries during forks. A cluster that is resumed by a later process has no reservation, and neither has one on macOS.
