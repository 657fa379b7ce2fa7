package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// pickBucket prefers low numbers.
func pickBucket(random *rand.Rand) string {
	return fmt.Sprintf("bucket/shared-%02d", random.IntN(1+random.IntN(30)))
}

// runContendedPipeline submits, claims and records the deletion of a bucket whose backup is in another contended bucket.
func (l *load) runContendedPipeline(random *rand.Rand) {
	resource, location, kind, verdict := pickBucket(random), pickBucket(random), "valid", "approved"
	if resource == location {
		return
	} else if random.IntN(8) == 0 {
		kind, verdict = "unsupported", "denied"
	}
	number, nowMs := l.counter.Add(1), time.Now().UnixMilli()
	content := fmt.Sprintf(`{"created_before":"201%d-01-01T00:00:00Z","reason":"Retention ended"}`, random.IntN(2))
	_, generated, err := l.generator.Load().GenerateItems(uint64(number), workload.Options{Domain: "deletion"})
	requireSuccess(err)
	items := []bundle.Item{{Name: "output.bin", Kind: "tool-output", Content: fmt.Append(nil, "output ", number)}, {Name: "shared.txt", Kind: "tool-output", Content: fmt.Append(nil, "group ", number/6)}}
	for _, item := range generated {
		if item.Kind == "policy-hash" {
			items = append(items, item)
		}
	}
	addItem := func(kind, content string, attestation *pb.Attestation) {
		attestation.Resource, attestation.IssuedAtMs = resource, nowMs
		if isOldRelease.Load() {
			attestation.SingleUse, attestation.DependsOn = false, nil
		}
		key := requireValue(signing.ReadKeyFile(l.cluster.clientDirectory + "/attestors/" + attestation.Attestor + ".key"))
		items = append(items, bundle.Item{Name: kind + ".json", Kind: kind, Content: []byte(content), Attestation: bundle.SignAttestation(l.cluster.admin.GetLog().ID, key, kind, []byte(content), attestation)})
	}
	addItem("approval", fmt.Sprintf(`{"approver":"user/alice","role":"owner","decision":%q,"action":"data.delete","resource":%q,"content":%s}`, verdict, resource, content), &pb.Attestation{Attestor: "approval-service", SingleUse: true})
	addItem("backup", fmt.Sprintf(`{"resource":%q,"location":%q,"snapshot_at":"2024-01-01T00:00:00Z","status":"verified"}`, resource, location), &pb.Attestation{Attestor: "backup-service", DependsOn: []string{"bucket", location}})
	addItem("hold-status", fmt.Sprintf(`{"resource":%q,"holds":[]}`, resource), &pb.Attestation{Attestor: "backup-service"})
	request := client.Request{IdempotencyKey: fmt.Sprint("key-", number), Change: &pb.Change{Action: "data.delete", Resource: resource, Content: content}, Bundle: requireValue(bundle.New(items))}
	decision := l.submitProposal(random, l.registerProposal(pickElement(random, proposerNames), kind, request))
	if decision == nil || decision.Outcome != pb.Outcome_OUTCOME_COMMITTED {
		return
	}
	sleepBetween(random, 0, pickElement(random, []int{0, 500, 5000}))
	attempt := &claimAttempt{"admin", fmt.Sprint("claim-", number), []*verify.Decision{decision}}
	if other := l.contendedCommits.pickRecent(random, 3); other != nil && random.IntN(3) == 0 {
		attempt.decisions = append(attempt.decisions, other)
	} else if random.IntN(4) == 0 {
		l.contendedCommits.appendElement(decision)
		return
	}
	l.claims.appendElement(attempt)
	if l.submitClaim(random, attempt) == nil || l.submitClaim(random, attempt) == nil {
		sleepBetween(random, 0, 1000)
		for range 3 {
			l.submitResult(random, attempt)
		}
	}
}

// rereadRationale reads a rationale again, and asks one validator in half of the calls before the end of the load.
func (l *load) rereadRationale(random *rand.Rand) {
	if reference := l.rationales.pickSkewed(random); reference != nil {
		l.readRationale(random, reference)
	}
}

// readWithOldPin reads the latest entry with a new client, whose pin may be as old as the run.
func (l *load) readWithOldPin(random *rand.Rand) {
	s := &session{l.cluster.openClient("admin"), l.counter.Add(1), "admin"}
	defer s.Close()
	fields, index := s.newRecord(), l.entries.pickRecent(random, 1).Index
	fields["index"] = index
	recordCall("get_by_index", callTimeout, fields, func(ctx context.Context) error {
		decision, err := s.GetByIndex(ctx, index)
		fields["entry"] = describeDecision(decision)
		return err
	})
}

func (l *load) readRationale(random *rand.Rand, reference *client.RationaleReference) {
	l.runRead(random, "read_rationale", func(ctx context.Context, s *session, fields record, isRaw bool) error {
		fields["is_shared"] = reference.IsShared
		if fields["index"], fields["digest"] = reference.Index, reference.Digest.String(); isRaw && !isSettled.Load() {
			response, err := l.pickService(random, s, fields).GetRationale(ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &reference.Index})
			fields["awaits_dispersal"] = response.GetAwaitsDispersal()
			return err
		}
		rationale, err := s.ReadRationale(ctx, *reference)
		fields["awaits_dispersal"] = rationale.AwaitsDispersal
		return err
	})
}
