package health

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// findObstacle returns why no change of the domain commits whatever the votes, or an empty cause.
func (a assessor) findObstacle(domain *genesis.Domain) (cause, nextStep string) {
	if obligation := a.findUnattestable(domain); obligation != nil {
		return fmt.Sprintf("no attestor of obligation %s is registered: %s", obligation.GetName(), strings.Join(obligation.GetAttestors(), ", ")),
			"sign `declog governance draft --register-attestor NAME=KEY`"
	}
	actions := domain.Policy.Source.GetActions()
	for _, action := range actions {
		if a.findFreeze(action) == nil && a.findRival(domain, action) == nil {
			return "", ""
		}
	}
	if rival := a.findRival(domain, actions[0]); rival != nil {
		return fmt.Sprintf("its changes also match domain %s, so they belong to neither and escalate", rival.Name), "remove one of the policies, or give them distinct actions or matches"
	}
	index := a.findFreeze(actions[0]).GetEntryIndex()
	return fmt.Sprintf("the restriction of entry %d covers all resources", index), fmt.Sprintf("run `declog restrictions release %d`", index)
}

// findFreeze returns a restriction that covers the action on every resource, or nil.
func (a assessor) findFreeze(action string) *pb.RestrictionRecord {
	state := a.state
	state.Restrictions = slices.DeleteFunc(slices.Clone(state.Restrictions), func(record *pb.RestrictionRecord) bool {
		return bundle.ListSpellings(record.GetRestriction().GetResource()).Normalized != "*"
	})
	return state.FindRestriction(&pb.Change{Action: action, Resource: "any"})
}

// findRival returns another domain that is known to match every change of the domain with this action, or nil.
func (a assessor) findRival(domain *genesis.Domain, action string) *genesis.Domain {
	own := domain.Policy.Source
	for _, other := range a.state.Log.ListDomains() {
		source := other.Policy.Source
		hasSameLists := !strings.Contains(own.GetMatch(), "lists") || proto.Equal(&pb.Policy{Lists: own.GetLists()}, &pb.Policy{Lists: source.GetLists()})
		hasSameMatch := source.GetMatch() == own.GetMatch() && hasSameLists && !strings.Contains(own.GetMatch(), "policy.digest")
		if other.Name != domain.Name && slices.Contains(source.GetActions(), action) && (source.GetMatch() == "" || hasSameMatch) {
			return other
		}
	}
	return nil
}
