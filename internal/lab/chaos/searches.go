package chaos

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	searchCount       = 200
	searchConcurrency = 16
	// A search covers this many entries, or this much ledger time, on each side of a sampled entry.
	searchRadius   = 500
	searchRadiusMs = 250
)

// searchSample searches for each entry by its ID, its resource, its client and time, or its outcome, in turn.
func (r *recorder) searchSample(ctx context.Context, sample []*pb.Entry, logSize uint64) {
	var group errgroup.Group
	group.SetLimit(searchConcurrency)
	for position, entry := range sample {
		proposal, timeMs := entry.GetDecision().GetSignedProposal().GetProposal(), entry.GetLedgerTimeMs()
		request := &pb.SearchRequest{FirstIndex: entry.GetIndex() - min(entry.GetIndex(), searchRadius), EndIndex: min(entry.GetIndex()+searchRadius, logSize)}
		switch position % 4 {
		case 0:
			id := checker.HashProposal(proposal)
			request = &pb.SearchRequest{Query: &pb.SearchQuery{ProposalId: id[:]}, EndIndex: logSize}
		case 1:
			request.Query = &pb.SearchQuery{Resource: proposal.GetChange().GetResource()}
		case 2:
			query := &pb.SearchQuery{Client: proposal.GetClient(), FirstTimeMs: timeMs - searchRadiusMs, EndTimeMs: timeMs + searchRadiusMs}
			request = &pb.SearchRequest{Query: query, EndIndex: logSize}
		default:
			request.Query = &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_REFUSED}
		}
		group.Go(func() error {
			r.recordSearch(ctx, r.honest[position%len(r.honest)], request)
			return nil
		})
	}
	_ = group.Wait() // Each error is recorded.
}

func (r *recorder) recordSearch(ctx context.Context, validator int, request *pb.SearchRequest) {
	search := &history.Search{Validator: validator, Query: checker.EncodeMessage(request.GetQuery()), FirstIndex: request.GetFirstIndex(), EndIndex: request.GetEndIndex()}
	for request.GetFirstIndex() < request.GetEndIndex() && search.Error == "" {
		err := retryCall(ctx, repairTimeout, func(ctx context.Context) error {
			response, err := r.getService(validator).Search(ctx, request)
			if err != nil {
				return err
			}
			for _, certificate := range response.GetCertificates() {
				search.Results = append(search.Results, r.recordCertificate(certificate, certificate.GetEntry().GetIndex()))
			}
			if response.GetNextIndex() <= request.GetFirstIndex() {
				search.Error = "next_index does not advance"
			}
			request.FirstIndex = response.GetNextIndex()
			return nil
		})
		if err != nil {
			search.Error = err.Error()
		}
	}
	r.writer.WriteRecord(history.Record{Search: search})
}
