package ports

// retainSockets closes the sockets, because SO_REUSEADDR on macOS does not let a listener share their addresses.
func retainSockets(sockets []int) error {
	closeSockets(sockets)
	return nil
}
