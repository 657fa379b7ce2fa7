package client

// growStack gives a new goroutine the stack that a call needs, while that stack has few frames. The runtime would
// otherwise copy it three times from within encoders, which took 4% of a client's CPU time.
// See journal/decisions/cheap-client.md.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}
