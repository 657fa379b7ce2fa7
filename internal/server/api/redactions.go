package api

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// checkNotRedacted refuses a response that would hold any of the items. The error's detail lets the client verify that.
func (b *Backend) checkNotRedacted(entryIndex uint64, items ...*pb.Item) error {
	state := b.Replica.GetGovernance()
	for _, item := range items {
		redacted := state.FindRedactedItem(item.GetDigest())
		if redacted == nil {
			continue
		}
		detail, err := connect.NewErrorDetail(redacted)
		if err != nil {
			return err
		}
		refusal := connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("item %q of entry %d is redacted by entry %d", item.GetName(), entryIndex, redacted.GetRedactionIndex()))
		refusal.AddDetail(detail)
		return refusal
	}
	return nil
}

// checkRationaleNotRedacted requires, once anything is redacted, that the rationale belongs to an entry without
// a redacted item. A rationale is stored by its digest alone, so the request's index is checked against the ballots.
func (s *service) checkRationaleNotRedacted(ctx context.Context, backend *Backend, digest signing.Digest, index *uint64) error {
	if len(backend.Replica.GetGovernance().RedactedItems) == 0 {
		return nil
	}
	if index == nil {
		return newError(connect.CodeInvalidArgument, "request has no index, which is required because the log has a redaction")
	}
	response, err := s.findDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: *index}, Full: true}, 0)
	if err != nil {
		return err
	}
	references, err := verify.ListRationales(response.GetCertificate())
	if err == nil && !slices.ContainsFunc(references, func(reference verify.RationaleReference) bool { return reference.Digest == digest }) {
		return newError(connect.CodeNotFound, "no vote on entry %d has the rationale with digest %s", *index, digest)
	}
	return err
}
