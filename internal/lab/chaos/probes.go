package chaos

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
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
	for round := 0; clock.Sleep(ctx, probeInterval); round++ {
		validator := r.honest[round%len(r.honest)]
		if _, err := r.fetchStatus(ctx, validator); err == nil {
			_ = r.probeValidator(ctx, validator) // Each error is recorded.
		}
	}
}

// probeValidator records one round of probes. It returns the errors that are no denial.
func (r *recorder) probeValidator(ctx context.Context, validator int) error {
	commit := r.lastCommit.Load()
	if commit == nil {
		return nil
	}
	var errs []error
	for _, caller := range []devnet.NamedKey{{Name: "unregistered", Key: signing.GenerateKey()}, r.canary} {
		cluster, err := client.New(r.client.GetLatestEpoch(), caller.Name, caller.Key, r.client.GetEndpoints())
		if err != nil {
			return r.recordProbe(validator, "connect as "+caller.Name, err)
		}
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		for procedure, call := range readerCalls {
			errs = append(errs, r.recordProbe(validator, procedure+" as "+caller.Name, call(callContext, cluster.ListServices()[validator], commit.Index)))
		}
		cancel()
		cluster.Close()
	}
	return errors.Join(errs...)
}

// recordProbe returns callErr unless it is a denial.
func (r *recorder) recordProbe(validator int, name string, callErr error) (err error) {
	probe := &history.Probe{TimeMs: time.Now().UnixMilli(), Validator: validator, Name: name, IsServed: callErr == nil}
	if callErr != nil && connect.CodeOf(callErr) != connect.CodePermissionDenied && !rpc.IsKeyRefused(callErr) {
		probe.Error, err = callErr.Error(), callErr
	}
	r.writer.WriteRecord(history.Record{Probe: probe})
	return err
}
