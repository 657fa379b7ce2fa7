package chaos

import (
	"context"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// probeInterval is the time between two rounds of requests without permission. Each round goes to the next honest validator.
const probeInterval = 250 * time.Millisecond

// probeCall makes one request about the committed entry at index.
type probeCall func(ctx context.Context, service declogv1connect.DecisionServiceClient, index uint64) error

// readerCalls need the reader role, unless the entry is the caller's own.
var readerCalls = map[string]probeCall{
	"ReadLog": func(ctx context.Context, service declogv1connect.DecisionServiceClient, index uint64) error {
		_, err := service.ReadLog(ctx, &pb.ReadLogRequest{FirstIndex: index, MaxCount: 1})
		return err
	},
	"GetDecision": func(ctx context.Context, service declogv1connect.DecisionServiceClient, index uint64) error {
		_, err := service.GetDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}})
		return err
	},
	"GetEvidence": func(ctx context.Context, service declogv1connect.DecisionServiceClient, index uint64) error {
		_, err := service.GetEvidence(ctx, &pb.GetEvidenceRequest{Index: index})
		return err
	},
}

// probeAccess asks for another client's commit with an unregistered key and with that of a mere proposer, until ctx ends.
// It includes validators that are recovering, because those complete the handshake with any key.
func (r *recorder) probeAccess(ctx context.Context) {
	callers := []devnet.NamedKey{{Name: "unregistered", Key: signing.GenerateKey()}, r.canary}
	for round := 0; clock.Sleep(ctx, probeInterval); round++ {
		validator, commit := r.honest[round%len(r.honest)], r.lastCommit.Load()
		if _, err := r.fetchStatus(ctx, validator); err != nil || commit == nil {
			continue
		}
		for _, caller := range callers {
			cluster, err := client.New(r.client.GetLatestEpoch(), caller.Name, caller.Key, r.client.GetEndpoints())
			if err != nil {
				r.Logger.Warn("access is not probed", "error", err)
				return
			}
			r.recordProbes(ctx, cluster.ListServices()[validator], history.Probe{Validator: validator, Name: caller.Name}, commit.Index)
			cluster.Close()
		}
	}
}

func (r *recorder) recordProbes(ctx context.Context, service declogv1connect.DecisionServiceClient, template history.Probe, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for procedure, call := range readerCalls {
		probe := template
		probe.Name, probe.TimeMs, probe.IsServed = procedure+" as "+template.Name, time.Now().UnixMilli(), call(ctx, service, index) == nil
		r.writer.WriteRecord(history.Record{Probe: &probe})
	}
}
