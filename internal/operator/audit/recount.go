package audit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// RecountNotice accompanies every recount.
const RecountNotice = "An entry holds only the votes that were ordered before its decision. " +
	"An undetermined entry lacks enough recorded votes, but later votes or other evidence might have committed it."

// Results of a recount.
const (
	// ResultPasses means that the remaining recorded votes satisfy the commit rule.
	ResultPasses = "passes"
	// ResultUndetermined means that they do not, but that endorsements which the entry does not record could.
	ResultUndetermined = "undetermined"
	// ResultFails means that no further endorsement could.
	ResultFails = "fails"
)

const attestorPrefix = "attestor:"

// Exclusion is what a recount leaves out.
type Exclusion struct {
	// groups holds keys of groupValidators. Indexes differ between epochs, so each entry resolves them anew.
	groups    []string
	attestors []string
}

// groupValidators returns the validators of a configuration under the prefixed name of each validator, lineage and source.
func groupValidators(log *genesis.Log) map[string]validatorset.Set {
	members := map[string]validatorset.Set{}
	for index, validator := range log.Validators {
		keys := []string{"validator:" + validator.GetName(), "lineage:" + validator.GetLineage()}
		for _, source := range validator.GetSources() {
			keys = append(keys, "source:"+source)
		}
		for _, key := range keys {
			members[key] = members[key].Union(validatorset.New(index))
		}
	}
	return members
}

// ParseExclusion resolves names of lineages, sources, validators and attestors, of any epoch. A prefix such as "source:" selects the
// kind. With "attestor:", the name need not be registered, since it may have been revoked.
func ParseExclusion(log *genesis.Log, names []string) (*Exclusion, error) {
	members := groupValidators(log)
	for epoch := uint64(genesis.Epoch); epoch < log.GetEpoch(); epoch++ {
		maps.Copy(members, groupValidators(log.FindEpoch(epoch)))
	}
	for _, attestor := range log.Configuration.GetAttestors() {
		members[attestorPrefix+attestor.GetName()] = validatorset.Set{}
	}
	exclusion := &Exclusion{}
	for _, name := range names {
		matches := slices.DeleteFunc([]string{name, "lineage:" + name, "source:" + name, "validator:" + name, attestorPrefix + name}, func(key string) bool {
			_, isKnown := members[key]
			return !isKnown && (key != name || !strings.HasPrefix(name, attestorPrefix))
		})
		if len(matches) == 0 {
			return nil, fmt.Errorf("%q is not a lineage, source, validator or attestor of this log; for a revoked attestor, write %s%s", name, attestorPrefix, name)
		} else if len(matches) > 1 {
			return nil, fmt.Errorf("%q is ambiguous, expected one of %q", name, matches)
		}
		exclusion.groups = append(exclusion.groups, matches[0])
		if attestor, isAttestor := strings.CutPrefix(matches[0], attestorPrefix); isAttestor {
			exclusion.attestors = append(exclusion.attestors, attestor)
		}
	}
	return exclusion, nil
}

// Recount is the result for one committed entry. Weights are effective weights.
type Recount struct {
	Result string `json:"result"`
	// RemainingWeight is that of the recorded endorsements that still count.
	RemainingWeight uint64 `json:"remaining_weight"`
	// PossibleWeight adds every validator that might still have given an endorsement that counts.
	PossibleWeight uint64 `json:"possible_weight"`
	// Obligations names those that relied on an excluded attestor.
	Obligations []string `json:"obligations,omitempty"`
}

// RecountDecision applies the rule of a committed decision again, as if the excluded validators had abstained and the
// excluded attestors had signed nothing. Confirmations of citations stand. It calls getManifest only if an obligation
// accepts both an excluded attestor and another. If the manifest is redacted, no recorded endorsement is known to count.
func (e *Exclusion) RecountDecision(decision *verify.Decision, getManifest func() (*pb.Manifest, error)) (Recount, error) {
	var recount Recount
	record := decision.Entry.GetDecision()
	excluded := e.findValidators(decision.Configuration)
	endorsers := decision.Endorsers.Subtract(excluded)
	possible := validatorset.NewRange(len(decision.Configuration.Validators)).Subtract(decodeBitmap(record.GetVotes().GetRejectedBy())).Subtract(excluded)
	var manifest *pb.Manifest
	for index, obligation := range listObligations(decision) {
		remaining := slices.DeleteFunc(slices.Clone(obligation.GetAttestors()), e.excludesAttestor)
		if len(remaining) == len(obligation.GetAttestors()) || !isApplicable(decision, obligation) {
			continue
		}
		if len(remaining) > 0 && manifest == nil {
			var err error
			if manifest, err = getManifest(); errors.Is(err, client.ErrRedacted) || errors.Is(err, client.ErrUnverifiableRedaction) {
				endorsers, recount.Obligations = validatorset.Set{}, append(recount.Obligations, obligation.GetName())
				continue
			} else if err != nil {
				return Recount{}, err
			}
		}
		isSupport := func(item *pb.Item) bool {
			return item.GetKind() == obligation.GetItemKind() && slices.Contains(remaining, item.GetAttestation().GetAttestor())
		}
		var unsupported validatorset.Set
		for _, row := range record.GetVotes().GetCitations() {
			citation := row.GetCitation()
			if row.GetVerdict() == pb.Verdict_VERDICT_ENDORSE && int(citation.GetObligation()) == index+1 && !isSupport(getByNumber(manifest.GetItems(), citation.GetItem())) {
				unsupported = unsupported.Union(findValidCiters(decision, row))
			}
		}
		if !unsupported.IsEmpty() {
			endorsers, recount.Obligations = endorsers.Subtract(unsupported), append(recount.Obligations, obligation.GetName())
		}
		if !slices.ContainsFunc(manifest.GetItems(), isSupport) {
			possible = validatorset.Set{}
		}
	}
	commits := newCommitChecks(decision, excluded)(decision.Endorsers, decision.Rejecters)
	recount.RemainingWeight, recount.PossibleWeight = decision.Rule.SumWeight(endorsers), decision.Rule.SumWeight(possible)
	if decision.Panel != nil {
		recount.RemainingWeight = decision.Rule.SumWeight(endorsers.Intersect(decision.Panel.Members))
	}
	switch {
	case commits(endorsers, decision.Rejecters):
		recount.Result = ResultPasses
	case commits(possible, decision.Rejecters):
		recount.Result = ResultUndetermined
	default:
		recount.Result = ResultFails
	}
	return recount, nil
}

// TallyCheck reports whether a decision with these votes passes a recount.
type TallyCheck func(endorsers, rejecters validatorset.Set) bool

// NewTallyCheck returns the check for all commits with the configuration, domain, panel and waiver of decision.
// If an obligation accepts an excluded attestor, the votes do not suffice, and the check passes nothing.
func (e *Exclusion) NewTallyCheck(decision *verify.Decision) TallyCheck {
	for _, obligation := range listObligations(decision) {
		if slices.ContainsFunc(obligation.GetAttestors(), e.excludesAttestor) {
			return func(_, _ validatorset.Set) bool { return false }
		}
	}
	selectCheck := newCommitChecks(decision, e.findValidators(decision.Configuration))
	return func(endorsers, rejecters validatorset.Set) bool {
		return selectCheck(endorsers, rejecters)(endorsers, rejecters)
	}
}

func isApplicable(decision *verify.Decision, obligation *pb.Obligation) bool {
	change, err := justification.ParseChange(decision.GetProposal().GetChange())
	return err != nil || findPolicy(decision).IsApplicable(obligation, change)
}

func findPolicy(decision *verify.Decision) *justification.Policy {
	return decision.Configuration.FindDomainByPolicy(decision.Entry.GetDecision().GetPolicyDigest()).Policy
}

func listObligations(decision *verify.Decision) []*pb.Obligation {
	return findPolicy(decision).Source.GetObligations()
}

// newCommitChecks returns the function that selects a commit's check by its recorded votes.
// An entry of a block before version 5 that meets the minimums of version 5 is recounted with them.
func newCommitChecks(decision *verify.Decision, excluded validatorset.Set) func(endorsers, rejecters validatorset.Set) TallyCheck {
	enforced := decision.Rule.EnforceBudgets()
	meetsEnforced := newRuleCheck(decision, enforced, validatorset.Set{})
	enforcedCheck, ownCheck := newRuleCheck(decision, enforced, excluded), newRuleCheck(decision, decision.Rule, excluded)
	return func(endorsers, rejecters validatorset.Set) TallyCheck {
		if meetsEnforced(endorsers, rejecters) {
			return enforcedCheck
		}
		return ownCheck
	}
}

func newRuleCheck(decision *verify.Decision, source *policy.Rule, excluded validatorset.Set) TallyCheck {
	rule := removeMinimums(source, excluded)
	return func(endorsers, rejecters validatorset.Set) bool {
		return rule.EvaluateTally(policy.Tally{
			Endorsers: endorsers.Subtract(excluded), Rejecters: rejecters.Subtract(excluded), IsPastDeadline: true,
			Panel: decision.PinnedPanel, WaivedLineage: decision.Entry.GetDecision().GetWaivedLineage(),
		}).Outcome == pb.Outcome_OUTCOME_COMMITTED
	}
}

func (e *Exclusion) findValidators(log *genesis.Log) (excluded validatorset.Set) {
	members := groupValidators(log)
	for _, key := range e.groups {
		excluded = excluded.Union(members[key])
	}
	return excluded
}

func (e *Exclusion) excludesAttestor(name string) bool { return slices.Contains(e.attestors, name) }

// removeMinimums returns a copy of rule without the minimum of each lineage that is excluded as a whole, as a quarantine
// would remove it. Otherwise every commit would fail without that lineage, whatever the other votes.
func removeMinimums(rule *policy.Rule, excluded validatorset.Set) *policy.Rule {
	relaxed := *rule.GetStated()
	relaxed.Profile = proto.CloneOf(rule.Profile)
	for index, lineage := range rule.Lineages {
		relaxed.Profile.GetLineages()[index].Minimum = rule.GetMinimum(index)
		if lineage.Members.Subtract(excluded).IsEmpty() {
			relaxed.Profile.GetLineages()[index].Minimum = 0
		}
	}
	return &relaxed
}
