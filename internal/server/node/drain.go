package node

import (
	"context"
	"time"
)

const (
	// drainTimeout bounds the wait for admitted submissions. The rest get a retryable error.
	drainTimeout = 3 * time.Second
	// handoverTimeout bounds the wait for another leader, which needs a quorum that is not shutting down too.
	handoverTimeout   = time.Second
	drainPollInterval = 10 * time.Millisecond
)

// drain stops admission, and returns once another validator leads and the admitted submissions have their answers.
func (n *node) drain(ctx context.Context) {
	backend := n.backend.Load()
	if backend == nil {
		return
	}
	startedAt := time.Now()
	n.logger.Info("draining", "submissions", n.server.CountSubmissions())
	backend.Post(backend.Replica.Drain)

	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	isLeader := false
	for ctx.Err() == nil {
		// The loop handles this call after Drain.
		status, err := n.server.GetStatus(ctx)
		if err != nil {
			break
		}
		isLeader = status.GetLeader() == status.GetValidator()
		if n.server.CountSubmissions() == 0 && (!isLeader || time.Since(startedAt) > handoverTimeout) {
			break
		}
		time.Sleep(drainPollInterval)
	}
	n.logger.Info("drained", "interrupted_submissions", n.server.CountSubmissions(), "is_leader", isLeader,
		"duration_ms", time.Since(startedAt).Milliseconds())
}
