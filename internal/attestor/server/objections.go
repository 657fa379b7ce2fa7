package server

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// signItems returns the item with all records of answer. If that has the date of an approval and a denial contradicts it,
// a second item repeats the denials with the current date, because only newer evidence withdraws an authorization.
func (s *service) signItems(ctx context.Context, log *genesis.Log, obligations []*pb.Obligation, query source.Query, answer source.Answer) ([]*pb.AttestedItem, error) {
	joined, err := s.signAnswer(ctx, log.ID, obligations, query, answer)
	if err == nil && len(answer.RecordsBySource) > 1 {
		err = s.checkObjectionsRemain(ctx, log, obligations, query, answer, joined)
	}
	if err != nil {
		return nil, err
	}
	if joined.GetAttestation().GetIssuedAtMs() == query.Time.UnixMilli() {
		return []*pb.AttestedItem{joined}, nil
	}
	joinedCase, err := buildCase(log, query, joined)
	if err != nil {
		return nil, err
	}
	denials := listDenials(joinedCase)
	if len(denials) == 0 {
		return []*pb.AttestedItem{joined}, nil
	}
	repeated, err := s.signRecords(ctx, log.ID, obligations, query, source.Answer{Records: denials, DependsOn: answer.DependsOn}, nil)
	return []*pb.AttestedItem{joined, repeated}, err
}

// listDenials returns the records that contradict an obligation and have a decision with which they approve no change, so that a new date renews nothing.
func listDenials(c *justification.Case) (denials []jsontext.Value) {
	isListed := map[string]bool{}
	for _, record := range justification.ListObjectingRecords(c) {
		if !isListed[record.Value.Raw] && (isDenial(record.Value) || isUnacceptedDecision(c.Policy.Source, record)) {
			isListed[record.Value.Raw], denials = true, append(denials, jsontext.Value(record.Value.Raw))
		}
	}
	return denials
}

var decisionComparison = regexp.MustCompile(`\bvalue\.decision\s*(==\s*|in\s*\[\s*)['"]`)

// isUnacceptedDecision reports whether the predicate of record's obligation lists the accepted decisions, and no predicate of policy has that of record, such as "revoked".
func isUnacceptedDecision(policy *pb.Policy, record justification.ObjectingRecord) bool {
	decision := record.Value.Get("decision").Str
	return decision != "" && decisionComparison.MatchString(record.Obligation.GetPredicate()) &&
		!slices.ContainsFunc(policy.GetObligations(), func(obligation *pb.Obligation) bool {
			return strings.Contains(strings.ReplaceAll(obligation.GetPredicate(), `"`, "'"), "'"+decision+"'")
		})
}

// checkObjectionsRemain returns an error if the records of one source contradict an obligation that joined meets.
// Validators take the latest record of an item, but one system's record does not supersede another's, such as a hold.
func (s *service) checkObjectionsRemain(ctx context.Context, log *genesis.Log, obligations []*pb.Obligation, query source.Query, answer source.Answer, joined *pb.AttestedItem) error {
	joinedCase, err := buildCase(log, query, joined)
	if err != nil {
		return err
	}
	unmet := justification.ListUnmetObligations(joinedCase)
	for name, records := range answer.RecordsBySource {
		item, err := s.signAnswer(ctx, log.ID, obligations, query, source.Answer{Records: records, DependsOn: answer.DependsOn})
		if err != nil {
			return err
		}
		sourceCase, err := buildCase(log, query, item)
		if err != nil {
			return err
		}
		for _, objection := range justification.CompleteRejection(sourceCase, nil) {
			number := int(objection.GetObligation())
			obligation := sourceCase.Policy.Source.GetObligations()[number-1]
			if obligation.GetLatestBy() != "" && !slices.ContainsFunc(unmet, func(other justification.UnmetObligation) bool { return other.Number == number }) {
				return fmt.Errorf("source %s contradicts obligation %q, and a later record of another source would hide that", name, obligation.GetName())
			}
		}
	}
	return nil
}

func buildCase(log *genesis.Log, query source.Query, item *pb.AttestedItem) (*justification.Case, error) {
	evidence, err := bundle.New([]bundle.Item{{Name: "item", Kind: item.GetKind(), Content: item.GetContent(), Attestation: item.GetAttestation()}})
	return &justification.Case{Change: query.Change, Bundle: evidence, Policy: log.MatchDomain(query.Change).Policy, ExpiresAtMs: query.Time.UnixMilli()}, err
}
