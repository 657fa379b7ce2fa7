package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	"github.com/pilgrim-cloud/declog/internal/server/monitoring"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// startMonitor serves on address until stop is called, also between epochs. Without an address, monitor is nil.
func startMonitor(address string, logger *slog.Logger) (monitor *monitoring.Monitor, stop func(), err error) {
	if address == "" {
		return nil, func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("monitoring_listen: %w", err)
	}
	monitor = monitoring.New()
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		server := monitor.NewServer()
		if err := serveHTTP(ctx, server, limitAuxiliaryServer(server, listener)); err != nil {
			logger.Error("the monitoring server stopped", "error", err)
		}
	})
	return monitor, func() {
		cancel()
		serving.Wait()
	}, nil
}

// takeSample takes one turn of the replica's loop.
func (n *node) takeSample(ctx context.Context) (monitoring.Sample, error) {
	status, err := n.server.GetStatus(ctx)
	if err != nil {
		return monitoring.Sample{}, err
	}
	sample := monitoring.Sample{Status: status, SubmissionCount: n.server.CountSubmissions()}
	if backend := n.backend.Load(); backend != nil && backend.Replica.GetView() != nil {
		sample.Governance = backend.Replica.GetGovernance()
		sample.Health = health.Assess(sample.Governance, status)
	}
	return sample, nil
}

func (n *node) observeEntries(entries []ledger.Entry) {
	now := time.Now()
	for _, entry := range entries {
		n.results.RecordDecision(now, entry.Entry.GetDecision())
		n.recoveries.RecordDecision(now, entry.Entry.GetDecision())
		n.escalations.AppendEntry(entry.Entry)
		if n.judgeUsage != nil {
			n.judgeUsage.RecordEntry(entry.ProposalID, entry.Entry)
		}
		if n.shadow != nil {
			n.shadow.SampleEntry(entry.ProposalID, entry.Entry)
		}
	}
	if n.observers.ObserveEntries != nil {
		n.observers.ObserveEntries(entries)
	}
}

func (n *node) observeRequest(procedure string, code connect.Code, duration time.Duration) {
	if procedure == declogv1connect.DecisionServiceSubmitProcedure && (code == connect.CodeUnavailable || code == connect.CodeResourceExhausted) {
		n.results.RecordUnadmitted(time.Now(), code.String())
	}
	if n.observers.ObserveRequest != nil {
		n.observers.ObserveRequest(procedure, code, duration)
	}
}

// listDomains returns the domains in force, or those at the start of the epoch while no replica serves.
func (n *node) listDomains() []*genesis.Domain {
	if backend := n.backend.Load(); backend != nil && backend.Replica.GetView() != nil {
		return backend.Replica.GetGovernance().Log.ListDomains()
	}
	return n.log.ListDomains()
}

func (n *node) describeVersionMismatch() string {
	if monitor := n.peerVersions.Load(); monitor != nil {
		return monitor.DescribeMismatch()
	}
	return ""
}
