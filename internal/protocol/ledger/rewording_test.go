package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestRewordedChangesShareALimitUnlessTheirContentIsAttested(t *testing.T) {
	require.SkipIfShort(t)
	for name, test := range map[string]struct {
		predicate                                    string
		isBound, isLimited, isOtherResourceThrottled bool
	}{
		"content and resource": {"value.ok && change.content == value.change.content", true, false, false},
		"content alone":        {"value.content == change.content", false, false, false},
		"one member":           {"value.cidr == change.content.cidr", true, true, false},
		"optional content":     {"value.ok || value.content == change.content", true, true, false},
		"nothing":              {"value.ok", false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			version := uint32(signing.ProtocolVersion)
			if test.isLimited && test.isBound { // From version 5 on, one resource has fewer attempts.
				version = version4
			}
			h := startInVersion(t, newFixture(4, editParameters(func(p *pb.Parameters) { p.CooldownMs = 60_000 }), func(source *pb.Genesis) {
				for _, edited := range source.GetConfiguration().GetPolicies() {
					for _, obligation := range edited.GetObligations() {
						obligation.Predicate, obligation.BoundToResource = test.predicate, test.isBound && obligation.GetBoundToResource()
					}
				}
			}), version)
			newVariant := func(resource string, number int) *pb.Attempt {
				if test.isOtherResourceThrottled {
					resource = fmt.Sprint(resource, number)
				}
				proposal := newProposal(fmt.Sprint(resource, number), resource)
				proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), "release", fmt.Sprint(number), 1)
				return h.newAttempt(proposal, 60_000)
			}
			endorsed := h.admitAttempt(0, newVariant("edge", -1))
			h.queueEvidence(endorsed)
			for number := range maxVariantDraws {
				id := h.admitAttempt(0, newVariant("edge", number))
				h.queueEvidence(id)
				h.queueVote(h.online, id, newRejection("/0"))
				h.requireDecision(h.executeBlock(0), refused, 0)
			}
			if h.queueVote(h.online, endorsed, newEndorsement("")); !test.isLimited {
				h.requireDecision(h.executeBlock(0), committed, 0)
				h.admitAttempt(0, newVariant("edge", -2))
				return
			}
			h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
			if version != version4 { // The mirror of the legacy ledger has no cooldown.
				require.ErrorIs(t, h.ledger.CheckAdmission(newVariant("edge", -2).GetSignedProposal(), signing.Digest{}), ErrThrottled)
			}
			h.requireIgnored(0, newVariant("edge", -2), ErrThrottled)
			if test.isOtherResourceThrottled {
				h.requireIgnored(0, newVariant("other", 0), ErrThrottled)
			} else {
				h.admitAttempt(0, newVariant("other", 0))
			}
			h.runFor(62_000)
			h.admitAttempt(0, newVariant("edge", -2))
		})
	}
}
