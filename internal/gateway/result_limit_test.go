package gateway

import (
	"fmt"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A gateway whose clock is behind delays each result.
func TestDelayedResultsDoNotCountAgainstConcurrentCalls(t *testing.T) {
	const concurrentCalls = 4
	f, unblocked := newFixture(t), make(chan struct{})
	defer close(unblocked)
	gateway := f.startFaultyInstance(&faultyCluster{injectFault: func(kind pb.ClaimKind, _ bool) error {
		if kind == pb.ClaimKind_CLAIM_KIND_APPLIED {
			<-unblocked
		}
		return nil
	}}, func(config *Config) { config.Limits = Limits{CallsPerSecond: 1000, ConcurrentCalls: concurrentCalls} })
	for number := range concurrentCalls + 1 {
		gateway.requireStatus(statusForwarded, fmt.Sprintf("PUT /files/approved-%d", number))
	}
}
