package devnet

import (
	"context"
	"slices"
)

// Terminate sends SIGTERM to a validator and waits for its exit.
func (c *Cluster) Terminate(validator int) error { return c.getProcess(validator).terminate() }

// SetCommand replaces what precedes the subcommand `node`, from the validator's next Restart on.
func (c *Cluster) SetCommand(validator int, command ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	info := &c.nodes[validator]
	info.Argv = slices.Concat(command, info.Argv[slices.Index(info.Argv, "node"):])
}

// WaitForExit returns the exit status of a validator and the end of its log.
func (c *Cluster) WaitForExit(ctx context.Context, validator int) (string, error) {
	p := c.getProcess(validator)
	select {
	case <-p.exited:
		return p.describeExit(), nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

// GetLogPath returns the file with the output of all processes of a validator.
func (c *Cluster) GetLogPath(validator int) string { return c.getProcess(validator).logPath }
