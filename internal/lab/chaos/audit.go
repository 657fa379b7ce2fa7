package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// repairTimeout is how long a validator may take to catch up, or to restore what one request asks for.
	repairTimeout = time.Minute
	// fullCertificateCount is the number of sampled entries whose full certificate is fetched as well.
	fullCertificateCount = 100
	retrievalConcurrency = 64
)

// auditCluster reads the whole log from every honest validator. It then retrieves the evidence of a sample
// of the committed entries, and searches for a sample of the decisions.
func (r *recorder) auditCluster(ctx context.Context) error {
	r.Logger.Info("waiting for the pending proposals")
	logSize := r.waitForDecisions(ctx)
	r.Logger.Info("reading the log from every honest validator", "entries", logSize)
	reads := make([]history.FinalRead, len(r.log.Validators))
	finalSizes := make([]uint64, len(reads))
	_ = scenario.RunOnEach(r.honest, func(validator int) error { // Each error is recorded.
		reads[validator], finalSizes[validator] = r.recordFinalRead(ctx, validator, logSize, func(uint64, []byte) {})
		return nil
	})
	source := r.honest[0]
	for _, validator := range r.honest {
		if finalSizes[validator] > finalSizes[source] {
			source = validator
		}
	}
	var committed []uint64
	var searched []*pb.Entry
	_, logSize = r.recordFinalRead(ctx, source, finalSizes[source], func(index uint64, encoded []byte) {
		r.writer.WriteRecord(history.Record{Entry: &history.Entry{Index: index, Encoded: encoded}})
		entry := &pb.Entry{}
		if proto.Unmarshal(encoded, entry) != nil || entry.GetDecision() == nil {
			return
		}
		if entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
			committed = append(committed, index)
		}
		if index%(finalSizes[source]/searchCount+1) == 0 {
			searched = append(searched, entry)
		}
	})
	r.retrieveSample(ctx, committed, reads)
	r.Logger.Info("searching", "queries", len(searched))
	r.searchSample(ctx, searched, logSize)
	_ = scenario.RunOnEach(r.honest, func(validator int) error { // Each error is recorded.
		return retryCall(ctx, repairTimeout, func(ctx context.Context) error { return r.probeValidator(ctx, validator) })
	})
	// A cancelled claim or a faulty ingress's proposal can be ordered late, and the answers above may prove its entry.
	r.recordFinalRead(ctx, source, r.findMaxCheckpointSize(), func(index uint64, encoded []byte) {
		if index >= logSize {
			r.writer.WriteRecord(history.Record{Entry: &history.Entry{Index: index, Encoded: encoded}})
		}
	})
	return ctx.Err()
}

// waitForDecisions waits until an honest validator that is up to date has no pending proposal, or until every
// deadline has passed. It returns a log size that every honest validator must reach.
func (r *recorder) waitForDecisions(ctx context.Context) uint64 {
	logSize, idleCount, requestCount := r.confirmedSize.Load(), 0, 0
	timeout := time.Duration(r.log.Parameters.GetEvidenceTimeoutMs()+r.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond
	// Several idle samples in a row give the last entries time to get their checkpoint.
	minIdleCount := 5
	if r.GeneratorCount > 1 { // The clients of other generators may be waiting to retry.
		minIdleCount, timeout = 100, timeout+r.Timeout
	}
	for start := time.Now(); idleCount < minIdleCount && time.Since(start) < timeout && clock.Sleep(ctx, retryInterval); requestCount++ {
		status, err := r.fetchStatus(ctx, r.honest[requestCount%len(r.honest)])
		switch {
		case err != nil || !status.GetReady() || status.GetLogSize() < logSize:
		case status.GetLogSize() == logSize && status.GetPendingProposals() == 0:
			idleCount++
		default:
			logSize, idleCount = status.GetLogSize(), 0
		}
	}
	return logSize
}

// recordFinalRead reads a validator's log up to its first checkpoint of at least minSize entries, and returns the record and that size.
func (r *recorder) recordFinalRead(ctx context.Context, validator int, minSize uint64, visit func(index uint64, encoded []byte)) (history.FinalRead, uint64) {
	status, _ := r.fetchStatus(ctx, validator) // Without a status, no entry counts as cold.
	read := history.FinalRead{Validator: validator, ColdCount: status.GetArchive().GetFirstHotIndex()}
	var tree checker.Tree
	var checkpoint *pb.QuorumCertificate
	getLogSize := func() uint64 { return checkpoint.GetHeader().GetCheckpoint().GetLogSize() }
	readPage := func(ctx context.Context) error {
		response, err := r.getService(validator).ReadLog(ctx, &pb.ReadLogRequest{FirstIndex: tree.GetSize(), KnownLogSize: minSize})
		if err != nil {
			r.recordMiss(validator, tree.GetSize(), err)
			return err
		}
		if checkpoint == nil {
			checkpoint = response.GetCheckpoint()
		}
		entries := response.GetRange().GetEntries()
		if len(entries) == 0 && tree.GetSize() < getLogSize() {
			return errors.New("response has no entries")
		}
		for _, encoded := range entries[:min(uint64(len(entries)), getLogSize()-tree.GetSize())] {
			visit(tree.GetSize(), encoded)
			tree.AppendLeaf(checker.HashLeaf(encoded))
		}
		return nil
	}
	err := retryCall(ctx, repairTimeout, readPage)
	for err == nil && tree.GetSize() < getLogSize() {
		err = retryCall(ctx, repairTimeout, readPage)
	}
	if err != nil {
		read.Error, checkpoint = fmt.Sprintf("index %d: %v", tree.GetSize(), err), nil
	} else {
		read.BlockID, read.Root = r.recordCheckpoint(checkpoint), tree.ComputeRoot()
	}
	r.writer.WriteRecord(history.Record{FinalRead: &read})
	return read, getLogSize()
}

// retrieveSample stops at the first failure, because each takes repairTimeout. reads is indexed by validator.
func (r *recorder) retrieveSample(ctx context.Context, committed []uint64, reads []history.FinalRead) {
	random := rand.New(rand.NewPCG(r.Seed, streamSample))
	random.Shuffle(len(committed), func(a, b int) { committed[a], committed[b] = committed[b], committed[a] })
	sample := committed[:min(len(committed), r.EvidenceSampleSize)]
	r.Logger.Info("retrieving evidence", "entries", len(sample), "committed", len(committed))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(retrievalConcurrency)
	for position := 0; position < len(sample) && groupContext.Err() == nil; position++ {
		index := sample[position]
		group.Go(func() error {
			requestCount, retrieval := position, &history.Retrieval{Index: index}
			err := r.recordRetrieval(ctx, retrieval, func(ctx context.Context) (*pb.Evidence, error) {
				requestCount++
				validator := r.honest[requestCount%len(r.honest)]
				retrieval.IsCold = index < reads[validator].ColdCount
				return r.fetchEvidence(ctx, validator, index)
			})
			if err != nil || position >= fullCertificateCount {
				return err
			}
			return r.recordRetrieval(ctx, &history.Retrieval{Index: index, IsFull: true}, func(ctx context.Context) (*pb.Evidence, error) {
				decision, err := r.client.GetFullCertificate(ctx, &verify.Decision{Index: index})
				if err != nil {
					return nil, err
				}
				return decision.Certificate.GetEvidence(), nil
			})
		})
	}
	_ = group.Wait() // Each error is recorded.
}

func (r *recorder) recordRetrieval(ctx context.Context, retrieval *history.Retrieval, fetch func(context.Context) (*pb.Evidence, error)) error {
	var evidence *pb.Evidence
	err := retryCall(ctx, repairTimeout, func(ctx context.Context) (err error) {
		evidence, err = fetch(ctx)
		return err
	})
	r.writeRetrieval(retrieval, evidence, err)
	return err
}

func (r *recorder) writeRetrieval(retrieval *history.Retrieval, evidence *pb.Evidence, err error) {
	if err == nil {
		retrieval.ManifestDigest, err = checker.HashEvidence(evidence.GetManifest(), evidence.GetContents())
	}
	if err != nil {
		retrieval.Error = err.Error()
	}
	r.writer.WriteRecord(history.Record{Retrieval: retrieval})
}
