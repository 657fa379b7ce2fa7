package sim

import (
	"context"
	"log/slog"
	"strings"
)

// penaltyChecker fails if one honest validator reports an invalid consensus message of another,
// which must then have accepted something without verifying it.
type penaltyChecker struct {
	slog.Handler
	*node
}

func (c penaltyChecker) Enabled(_ context.Context, level slog.Level) bool {
	return level == slog.LevelWarn && !c.isByzantine && c.process != nil
}

func (c penaltyChecker) Handle(_ context.Context, record slog.Record) error {
	if !strings.Contains(record.Message, "invalid consensus message") {
		return nil
	}
	values := map[string]slog.Value{}
	for attribute := range record.Attrs {
		values[attribute.Key] = attribute.Value
	}
	if sender := c.nodes[getMemberNumber(c.process.peers[values["peer"].Int64()])]; !sender.isByzantine {
		c.failf("%v received an invalid consensus message from the honest %v: %v", c.node, sender, values["error"])
	}
	return nil
}
