package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const logGroupARN, secretARN = "arn:aws:logs:eu-west-1:1:log-group:audit", "arn:aws:secretsmanager:eu-west-1:1:secret:db"

// applyApproved executes a change of resource that operators approve.
func (h *harness) applyApproved(resource string) {
	h.t.Helper()
	h.applyChanges(h.approveUnattested(resource))
}

func (h *harness) approveUnattested(resource string, items ...*pb.Item) uint64 {
	h.t.Helper()
	return h.approveEscalation(h.decideWithEvidence(escalated, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN), resource, items...))
}

func TestEverySpellingOfAChangeOutdatesItsDependents(t *testing.T) {
	for _, test := range []struct {
		reader, dependency, writer string
		// writtenPart is a dependency of the writer.
		writtenPart            string
		isApproved, isHarmless bool
	}{
		{reader: "primary", dependency: "bucket/b/*", writer: "bucket/b/"},
		{reader: "primary", dependency: "bucket/b/*", writer: "bucket/b"},
		{reader: "primary", dependency: "bucket/b/*", writer: "bucket/bc", isHarmless: true},
		{reader: "primary", dependency: "bucket/b", writer: "bucket/a/../b"},
		{reader: "primary", dependency: "bucket//b", writer: "bucket/b"},
		{reader: "primary", dependency: logGroupARN + "/*", writer: logGroupARN + ":log-stream:1"},
		{reader: "primary", dependency: logGroupARN + ":*", writer: logGroupARN},
		{reader: "primary", dependency: secretARN, writer: secretARN + "-AbC123"},
		{reader: "primary", dependency: secretARN + "-AbC123", writer: secretARN},
		{reader: "primary", dependency: "group#public", writer: "group", isApproved: true},
		{reader: "primary", dependency: "group#public", writer: "group/", isApproved: true},
		{reader: "primary", dependency: "group#public", writer: "group", isHarmless: true},
		{reader: "group/", dependency: "group/#public", writer: "group", isApproved: true},
		{reader: "group", dependency: "group#public", writer: "group/", writtenPart: "group/#public"},
		{reader: "group/", dependency: "group/#public", writer: "group", writtenPart: "group#public"},
		{reader: "group", dependency: "group#public", writer: "group/", writtenPart: "group#public"},
		{reader: "group", dependency: "group#public", writer: "group/", writtenPart: "group/#egress", isHarmless: true},
		{reader: "primary", dependency: "bucket/replica", writer: "bucket/*", isApproved: true},
		{reader: "primary", dependency: "bucket/replica", writer: "bucket/r?plica", isApproved: true},
		{reader: "primary", dependency: "vault", writer: "bucket/*", isHarmless: true},
		{reader: "primary", dependency: "vault", writer: "#any resource", isHarmless: true},
		{reader: "primary", dependency: "vault", writer: "#any resource/", isApproved: true, isHarmless: true},
		{reader: "primary", dependency: justification.StandingDependency, writer: justification.StandingDependency, isHarmless: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h, expected := newClaimHarness(t), conflict
			reader := h.commitDependent(test.reader, test.dependency)
			if test.isApproved {
				h.applyApproved(test.writer)
			} else {
				h.applyChanges(h.commitDependent(test.writer, strings.Fields(test.writtenPart)...))
			}
			if test.isHarmless {
				expected = accepted
			}
			h.requireClaim(expected, proposerName, reader)
			if !test.isHarmless {
				h.applyChanges(h.commitDependent("renewed", test.dependency))
			}
		})
	}
}

func TestTwoApprovedWildcardsThatOutdateEachOtherShareNoClaim(t *testing.T) {
	h := newClaimHarness(t)
	first, second := h.approveUnattested("a/*", h.attestItem("a/*", "b/copy")), h.approveUnattested("b/*", h.attestItem("b/*", "a/copy"))
	h.requireClaim(conflictInClaim, proposerName, first, second)
	h.applyChanges(first, h.commitDependent("primary", "a/copy"), h.approveUnattested("c/x"))
}

func TestRestrictionCoversEverySpellingFromVersion5(t *testing.T) {
	for pattern, resource := range map[string]string{
		"bucket/invoices": "bucket/invoices/", "bucket/a/*": "bucket/b/../a/x", "bucket/c/*": "bucket//c/x",
		logGroupARN + ":*": logGroupARN, logGroupARN + ":log-stream:1": logGroupARN, secretARN + "-AbC123": secretARN, secretARN: secretARN + "-AbC123",
	} {
		t.Run(pattern, func(t *testing.T) {
			h := newClaimHarnessInVersion(t, version4)
			h.placeRestriction(pattern)
			escalation, commit := h.decideWithEvidence(escalated, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN), resource), h.commitDependent(resource)
			h.approveUnattested(resource)
			h.blockVersion = signing.ProtocolVersion
			h.requireClaim(restricted, proposerName, commit)
			h.decideWithEvidence(escalated, newEndorsement(""), resource)
			h.requireRejected(h.draftResolution(escalation, true), "restricts")
			h.applyChanges(h.commitDependent("bucket/invoices2"), h.commitDependent(logGroupARN+"2"), h.commitDependent(secretARN+"2-AbC123"))
		})
	}
}

// drawSpelling returns a random name of the object with the given path.
func drawSpelling(random *rand.Rand, head string, segments []string) string {
	separators := []string{"/", "/", "//", "/./", "/x/../"}
	if head != "" {
		separators = append(separators, ":", ":")
	}
	name := head + segments[0]
	for _, segment := range segments[1:] {
		name += separators[random.IntN(len(separators))] + segment
	}
	return name + []string{"", "", "/", "//", "/."}[random.IntN(5)]
}

// The oracle compares the paths from which the names were generated.
func TestRestrictionsAndConflictsDependOnlyOnTheObjectsThatNamesDenote(t *testing.T) {
	random, overlapCount := rand.New(rand.NewPCG(1, 2)), 0
	drawPath := func() (segments []string) {
		for range 1 + random.IntN(3) {
			segments = append(segments, []string{"a", "ab"}[random.IntN(2)])
		}
		return segments
	}
	isInside := func(inner, outer []string) bool {
		return len(inner) >= len(outer) && slices.Equal(inner[:len(outer)], outer)
	}
	for range 20_000 {
		head, namedPath, changedPath, isSubtree := []string{"", "arn:aws:service:::"}[random.IntN(2)], drawPath(), drawPath(), random.IntN(2) == 0
		name, resource := drawSpelling(random, head, namedPath), drawSpelling(random, head, changedPath)
		if isSubtree {
			name += bundle.SubtreeSuffix
		}
		isChanged := slices.Equal(changedPath, namedPath) || isSubtree && isInside(changedPath, namedPath)
		state := governance.State{Restrictions: []*pb.RestrictionRecord{{Restriction: &pb.Restriction{Resource: name}}}}
		if isRestricted := state.FindRestriction(&pb.Change{Resource: resource}) != nil; isRestricted != (isChanged || isInside(namedPath, changedPath)) {
			t.Fatalf("a restriction of %q covers %q: %t", name, resource, isRestricted)
		}
		summary := bundle.SummarizeEvidence(&pb.Manifest{Items: []*pb.Item{{Attestation: &pb.Attestation{DependsOn: []string{name}}}}}, "reader")
		reader, writer := footprint{}, footprint{resource: resource, attestedAtMs: 1}
		reader.addEvidence(&pb.Entry{Decision: &pb.Decision{EvidenceSummary: summary}}, 1, nil)
		isOutdated := slices.ContainsFunc(writer.listWrites(), func(key conflictKey) bool { return reader.findDependency(key) != nil })
		if isOutdated != isChanged {
			t.Fatalf("a change of %q outdates a dependency on %q: %t", resource, name, isOutdated)
		} else if isOutdated {
			overlapCount++
		}
	}
	if overlapCount < 2000 {
		t.Errorf("%d pairs overlap, expected at least 2000", overlapCount)
	}
}

func TestSummaryWithImpliedKeysFitsItsLimit(t *testing.T) {
	manifest := &pb.Manifest{}
	for number := range bundle.MaxItems {
		attestation := &pb.Attestation{Attestor: "a", Resource: "own/", IssuedAtMs: -1, SingleUse: true}
		if number >= bundle.MaxItems-bundle.MaxDependencies {
			attestation.DependsOn, attestation.DescribesResult = []string{"own/#part"}, true
		}
		manifest.Items = append(manifest.Items, &pb.Item{Digest: make([]byte, 32), Attestation: attestation})
	}
	summary := bundle.SummarizeEvidence(manifest, "own/")
	if len(summary) > bundle.MaxSummaryBytes {
		t.Errorf("summary has %d bytes, expected at most %d", len(summary), bundle.MaxSummaryBytes)
	}
	require.NoError(t, bundle.CheckDecidedSummary(manifest, "own/", summary))
}

func TestOnlyAnEntryMayHaveASummaryWithoutImpliedKeys(t *testing.T) {
	manifest := &pb.Manifest{Items: []*pb.Item{{Attestation: &pb.Attestation{DependsOn: []string{"group#public"}}}}}
	key := bundle.ComputeFingerprint([]byte("group#public"))
	version4Summary := signing.Marshal(&pb.EvidenceSummary{Items: []*pb.ItemSummary{{Number: 1, Dependencies: key[:], SourceChecksum: bundle.ComputeSourceChecksum("", "")}}})
	require.NoError(t, bundle.CheckDecidedSummary(manifest, "primary", version4Summary))
	require.ErrorIs(t, bundle.CheckSummary(manifest, "primary", version4Summary), bundle.ErrWrongSummary)
	require.ErrorIs(t, bundle.CheckDecidedSummary(manifest, "primary", nil), bundle.ErrWrongSummary)
}

func TestPartThatIsOpenAtTheUpgradeConflictsInEverySpelling(t *testing.T) {
	h := newClaimHarnessInVersion(t, version4)
	key, attempt := bundle.ComputeFingerprint([]byte("group/#public")), h.newAttempt(newProposal("key", "group/"), 60_000)
	attempt.EvidenceSummary = signing.Marshal(&pb.EvidenceSummary{Items: []*pb.ItemSummary{
		{Number: 1, IssuedAtMs: h.nowMs, IsBound: true, Parts: key[:], SourceChecksum: bundle.ComputeSourceChecksum("approval-service", "approval")},
	}})
	id := h.admitAttempt(0, attempt)
	h.queueEvidence(id)
	h.queueVote(h.online, id, newEndorsement(""))
	writer := h.executeBlock(0).Entries[0].Entry.GetIndex()
	h.requireClaim(accepted, proposerName, writer)
	h.blockVersion = signing.ProtocolVersion
	h.executeBlock(0)
	h.requireBlocked(conflictUnapplied, writer, h.commitDependent("group", "group#public"))
	h.recordResult(resultApplied, writer)
	h.applyChanges(h.commitDependent("group", "group#public"))
}

// V5-330.
func TestApprovedKubernetesChangeOutdatesTheEvidenceAboutWhatItDestroys(t *testing.T) {
	const claim = "kubernetes/prod/team/persistentvolumeclaims/data"
	for _, test := range []struct {
		destroyed, dependency string
		expected              pb.ClaimDenial
	}{
		{claim, claim, conflict},
		{claim, "kubernetes/prod/team/persistentvolumeclaims/*", conflict},
		{claim + "2", claim, accepted},
		{claim, bundle.AnyKubernetesObject, accepted},
		{"kubernetes/prod", bundle.AnyKubernetesObject, conflict},
		{"kubernetes/prod/team", bundle.AnyKubernetesObject, conflict},
		{"kubernetes/prod/_/snapshots.example.com", bundle.AnyKubernetesObject, conflict},
		{"kubernetes/prod", "bucket/a", accepted},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h := newClaimHarness(t)
			reader := h.commitDependent("primary", test.dependency)
			h.applyChanges(h.approveEscalation(h.escalateChange("writer", func(proposal *pb.Proposal) {
				proposal.IdempotencyKey = "writer"
				proposal.Change.Action, proposal.Change.Content = "kubernetes.delete", `{"kubernetes":{"affects":["kubernetes.delete:`+test.destroyed+`"]}}`
			})))
			h.requireClaim(test.expected, proposerName, reader)
		})
	}
}
