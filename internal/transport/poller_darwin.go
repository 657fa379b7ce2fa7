package transport

import "context"

// poller leaves all sockets with the runtime's poller. Only Linux coalesces wakeups.
type poller struct{}

func newPoller() (*poller, error)         { return &poller{}, nil }
func (*poller) close()                    {}
func (*poller) run(context.Context) error { return nil }
func (*poller) adoptSocket(*socket) error { return nil }
