package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/attestor"
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func (s *service) signAnswer(ctx context.Context, logID signing.Digest, obligations []*pb.Obligation, query source.Query, answer source.Answer) (*pb.AttestedItem, error) {
	return s.signRecords(ctx, logID, obligations, query, answer, answer.Records)
}

// signRecords dates the item before the sources were read, so that every change that they may have missed outdates it.
// An item for a single use gets the time of the oldest approval in datingRecords instead, if there is one.
func (s *service) signRecords(ctx context.Context, logID signing.Digest, obligations []*pb.Obligation, query source.Query, answer source.Answer, datingRecords []jsontext.Value) (*pb.AttestedItem, error) {
	content, err := json.Marshal(answer.Records)
	if err != nil {
		return nil, err
	}
	if len(content) > attestor.MaxItemBytes {
		return nil, fmt.Errorf("the records of kind %q have %d bytes, the limit is %d", query.Kind, len(content), attestor.MaxItemBytes)
	}
	isApproval := query.Kind == source.KindApproval || hasMember(answer.Records, "approved_at") || hasMember(answer.Records, justification.StandingMember)
	if isApproval {
		if err := s.checkApprovals(obligations, query, answer.Records); err != nil {
			return nil, fmt.Errorf("kind %q: %w", query.Kind, err)
		}
	}
	slices.Sort(answer.DependsOn)
	attestation := &pb.Attestation{
		Attestor: s.name, Resource: query.Change.GetResource(), IssuedAtMs: query.Time.UnixMilli(), DependsOn: slices.Compact(answer.DependsOn), SingleUse: isApproval,
	}
	justification.AddRequiredDependencies(attestation, []*pb.Policy{{Obligations: obligations}}, query.Kind, content)
	justification.StateExistence(attestation, query.Kind, content, answer.DependenciesExist)
	if attestation.GetSingleUse() {
		approvedAt, err := findApprovalTime(datingRecords, query.Time)
		if err != nil {
			return nil, fmt.Errorf("kind %q is for a single use: %w", query.Kind, err)
		}
		attestation.IssuedAtMs = approvedAt.UnixMilli()
	}
	return signing.SignWithKey(ctx, s.keys[s.name], func(signer signing.Signer) *pb.AttestedItem {
		signed := bundle.SignAttestation(logID, signer, query.Kind, content, attestation)
		return &pb.AttestedItem{Kind: query.Kind, Content: content, Attestation: signed}
	})
}

func hasMember(records []jsontext.Value, name string) bool {
	return slices.ContainsFunc(records, func(record jsontext.Value) bool { return gjson.GetBytes(record, name).Exists() })
}

func isDenial(record gjson.Result) bool {
	return slices.Contains([]string{"denied", "rejected"}, record.Get("decision").Str)
}

func mayApprove(record gjson.Result) bool {
	return !isDenial(record) && record.Get("decision").Str != "pending"
}

// checkApprovals refuses what validators would accept only because they cannot check it. It drops no record, because a standing approval could then apply.
func (s *service) checkApprovals(obligations []*pb.Obligation, query source.Query, records []jsontext.Value) error {
	for _, encoded := range records {
		record := gjson.ParseBytes(encoded)
		for _, name := range append(record.Get("approver_identities").Array(), record.Get("approver").Array()...) {
			if mayApprove(record) && query.IsRequester(name.String()) {
				return fmt.Errorf("%w: the approver's name %.200q matches the client %q or the caller %q; replace that approval by another owner's",
					source.ErrInvalidChange, name.String(), query.Client, query.Caller)
			} else if mayApprove(record) && query.IsGrantee(name.String()) {
				return fmt.Errorf("%w: the approver's name %.200q matches a party to which the change grants access; replace that approval by another owner's", source.ErrInvalidChange, name.String())
			}
		}
	}
	for _, obligation := range obligations {
		isReusable := obligation.GetItemKind() == query.Kind && slices.Contains(obligation.GetAttestors(), s.name) && !obligation.GetSingleUse()
		if isReusable && hasMember(records, justification.StandingMember) {
			return fmt.Errorf("obligation %q lacks single_use, without which validators enforce no rule of a standing approval; install a revision of the policy that has it", obligation.GetName())
		}
	}
	return nil
}

// findApprovalTime returns the time of the oldest approval of one exact change, or queryTime if there is none.
// With the current time, each collection would renew an approval that has been used.
func findApprovalTime(records []jsontext.Value, queryTime time.Time) (time.Time, error) {
	oldest := queryTime
	for _, encoded := range records {
		record := gjson.ParseBytes(encoded)
		if !mayApprove(record) || record.Get(justification.StandingMember).Exists() {
			continue
		}
		approvedAt, err := time.Parse(time.RFC3339, record.Get("approved_at").Str)
		if err != nil || approvedAt.After(queryTime) {
			return time.Time{}, fmt.Errorf("a record has approved_at %.100q, expected an RFC 3339 time before the request", record.Get("approved_at").String())
		}
		if approvedAt.Before(oldest) {
			oldest = approvedAt
		}
	}
	return oldest, nil
}
