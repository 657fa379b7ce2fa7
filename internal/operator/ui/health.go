package ui

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

const healthInterval, healthTimeout = 2 * time.Second, 3 * time.Second

// followHealth is needed because the client retries without limit, so a stopped cluster looks like a quiet one.
func (s *Server) followHealth(ctx context.Context) error {
	for clock.Sleep(ctx, healthInterval) {
		s.health.Store(health.CollectCluster(ctx, s.cluster, healthTimeout))
	}
	return nil
}

func (s *Server) getHealth(context.Context, *http.Request) (any, error) {
	return health.Summarize(s.health.Load()), nil
}

func (s *Server) getFirstRetainedIndex() uint64 {
	return s.health.Load().Reference.GetArchive().GetFirstRetainedIndex()
}

// describeUnavailability returns "" if a validator is ready.
func describeUnavailability(cluster *health.Cluster) string {
	switch {
	case cluster.Reference == nil:
		return "Unreachable: no validator answers, so entries may be missing."
	case cluster.ReadyCount == 0:
		return "No validator is ready, so entries may be missing."
	}
	return ""
}

// describeSearchUnavailability also returns "" if a validator is read-only. It is never ready, but serves searches.
func describeSearchUnavailability(cluster *health.Cluster) string {
	for _, endpoint := range cluster.Endpoints {
		if strings.Contains(endpoint.Status.GetUnreadyCause(), "it runs with --read-only") {
			return ""
		}
	}
	return describeUnavailability(cluster)
}

// describeGap returns "" only if a page with the given range reaches the end of the log.
func describeGap(cluster *health.Cluster, firstIndex, endIndex uint64) string {
	switch logSize := cluster.Reference.GetLogSize(); {
	case cluster.ReadyCount == 0:
		return describeUnavailability(cluster)
	case endIndex < logSize:
		return fmt.Sprintf("Incomplete: the entries from %d to %d have yet to be read.", endIndex, logSize-1)
	case firstIndex == endIndex && firstIndex > logSize:
		return fmt.Sprintf("Nothing was read: the page starts at entry %d, and the log has %d entries.", firstIndex, logSize)
	}
	return ""
}
