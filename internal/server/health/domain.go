package health

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// States of a Domain. Only DomainActive commits. docs/operations/monitoring.md defines them.
const (
	DomainActive         = "active"
	DomainBlocked        = "blocked"
	DomainSuspended      = "suspended"
	DomainExpired        = "expired"
	DomainUncalibrated   = "uncalibrated"
	DomainObserved       = "observed"
	DomainUpgradePending = "upgrade_pending"
	DomainUnavailable    = "unavailable"
	DomainFailing        = "failing"
)

// DomainStates lists the states of a Domain.
var DomainStates = []string{
	DomainActive, DomainBlocked, DomainSuspended, DomainExpired, DomainUncalibrated, DomainObserved, DomainUpgradePending, DomainUnavailable, DomainFailing,
}

// Domain tells whether a domain can commit. Its weights are effective weights, and 0 if it is uncalibrated.
type Domain struct {
	Name  string `json:"name"`
	State string `json:"state"`
	// Cause explains any state but DomainActive, and NextStep says what ends it.
	Cause       string `json:"cause,omitempty"`
	NextStep    string `json:"next_step,omitempty"`
	Threshold   uint64 `json:"threshold"`
	TotalWeight uint64 `json:"total_weight"`
	// Margin is the largest weight by which the usable validators that the domain has not excluded exceed the threshold of a stage.
	Margin int64 `json:"margin"`
	// BlockingLineages are not waived, and lack the usable weight for their minimums or persistently miss them.
	BlockingLineages []string `json:"blocking_lineages,omitempty"`
	WaivedLineages   []string `json:"waived_lineages,omitempty"`
	// ZeroMinimumLineages have no guaranteed veto.
	ZeroMinimumLineages []string `json:"zero_minimum_lineages,omitempty"`
	ProfileExpiresAtMs  int64    `json:"profile_expires_at_ms,omitempty"`

	// usable omits the validators that the domain has excluded.
	usable validatorset.Set
	// unanimousLineages have no spare member above their minimum.
	unanimousLineages []string
	// sufficientWaiver is the result of findSufficientWaiver.
	sufficientWaiver string
}

func (a assessor) assessDomain(source *genesis.Domain) Domain {
	domain, usable := Domain{Name: source.Name}, a.usable
	for _, drift := range a.status.GetDrift() {
		if drift.GetDomain() == source.Name {
			usable = removeNames(a.state.Log, usable, drift.GetExcludedValidators())
		}
	}
	if rule := source.Rule; rule != nil {
		domain.Threshold, domain.TotalWeight, domain.ProfileExpiresAtMs = rule.Threshold, rule.TotalWeight, rule.Profile.GetExpiresAtMs()
		domain.usable, domain.Margin = usable, rule.GetMargin(usable)
		domain.ZeroMinimumLineages = rule.ListZeroMinimums()
		for index, lineage := range rule.Lineages {
			minimum := rule.GetMinimum(index)
			if minimum > rule.GetMaxMinimum(lineage.Members) {
				domain.unanimousLineages = append(domain.unanimousLineages, lineage.Name)
			}
			if a.isWaived(source, lineage.Name) {
				domain.WaivedLineages = append(domain.WaivedLineages, lineage.Name)
			} else if rule.SumWeight(lineage.Members.Intersect(usable)) < minimum || slices.Contains(a.status.GetOutage().GetBlockingLineages(), lineage.Name) {
				domain.BlockingLineages = append(domain.BlockingLineages, lineage.Name)
			}
		}
		domain.sufficientWaiver = findSufficientWaiver(domain, rule)
	}
	domain.State, domain.Cause, domain.NextStep = a.selectState(domain, source)
	if cause, nextStep := a.findObstacle(source); cause != "" && (domain.State == DomainActive || domain.State == DomainFailing) {
		domain.State, domain.Cause, domain.NextStep = DomainBlocked, cause, nextStep
	}
	return domain
}

// ComputeMarginShares returns, for each stage that all proposals have and whose threshold is in reach, the share of its margin
// that is lost with the validator. The threshold is out of reach without any validators whose shares sum to more than 1.
func (d Domain) ComputeMarginShares(log *genesis.Log, validator int) map[int]float64 {
	if d.State != DomainActive {
		return nil
	}
	rule, shares := log.FindDomain(d.Name).Rule, map[int]float64{}
	for index, stage := range rule.ListStages(nil) {
		usable := stage.Members.Intersect(d.usable)
		if weight := rule.SumWeight(usable); weight >= stage.Threshold {
			// Weights are integers, so half a unit keeps a rounded sum on the right side of 1.
			shares[index] = float64(rule.SumWeight(usable.Intersect(validatorset.New(validator)))) / (float64(weight-stage.Threshold) + 0.5)
		}
	}
	return shares
}

// findUnattestable returns an obligation whose attestors are all revoked, or nil.
func (a assessor) findUnattestable(domain *genesis.Domain) *pb.Obligation {
	for _, obligation := range domain.Policy.Source.GetObligations() {
		isAccepted := func(attestor *pb.Attestor) bool {
			return slices.Contains(obligation.GetAttestors(), attestor.GetName())
		}
		if len(obligation.GetAttestors()) > 0 && !slices.ContainsFunc(a.state.Log.Configuration.GetAttestors(), isAccepted) {
			return obligation
		}
	}
	return nil
}

func (a assessor) isWaived(domain *genesis.Domain, lineage string) bool {
	waiver := a.status.GetOutage().GetWaiver()
	return waiver.GetLineage() == lineage && (len(waiver.GetDomains()) == 0 || slices.Contains(waiver.GetDomains(), domain.Name))
}

func (a assessor) selectState(domain Domain, source *genesis.Domain) (state, cause, nextStep string) {
	switch rule := source.Rule; {
	case a.status.GetUnreadyCause() != "":
		return DomainUnavailable, a.status.GetUnreadyCause(), unreadyStep
	case a.state.Log.NeedsUpgrade():
		return DomainUpgradePending, "operators have yet to sign the upgrade of the protocol", "sign `declog governance draft --upgrade`"
	case a.state.FindSuspension(domain.Name) != nil:
		return DomainSuspended, "it commits nothing until operators resume it",
			fmt.Sprintf("remove the cause in entry %d, and sign `declog governance draft --resume %s`", a.state.FindSuspension(domain.Name).GetEntryIndex(), domain.Name)
	case a.status.GetArchive().GetHotWindowFull():
		return DomainUnavailable, "the hot window is full, so no proposal is admitted", "repair the object stores, or raise hot_window_bytes"
	case a.status.GetEpochEnding():
		return DomainUnavailable, "the epoch is ending, so no proposal is admitted", "wait for the next epoch, and start its new validators"
	case source.IsObserved:
		return DomainObserved, "nothing commits, and gateways pass its calls", "draw and label a sample, and install a profile; see `declog sample --help`"
	case source.Policy.FindDefect() != nil && !a.precedesVersion6:
		return DomainUncalibrated, source.Policy.FindDefect().Error(), "sign `declog governance draft --shipped-policies` " +
			"with new --votes, or install a policy that compares source_store and backup_store"
	case rule == nil:
		return DomainUncalibrated, "no profile matches its policy and the validators", calibrateStep
	case errors.Is(rule.GetDefect(), policy.ErrReducedSample):
		return DomainUncalibrated, rule.GetDefect().Error(), fmt.Sprintf("sign `declog governance draft --observe %s`, and calibrate it on a new sample", domain.Name)
	case rule.GetDefect() != nil:
		return DomainUncalibrated, rule.GetDefect().Error(), "give each lineage and source one spelling, then " + calibrateStep
	case source.FindDefect() != nil && !a.precedesVersion6:
		return DomainUncalibrated, source.FindDefect().Error(), "sign `declog governance draft --votes` with the same or new votes"
	case !rule.IsInForce(a.status.GetLedgerTimeMs()):
		return DomainExpired, "its profile expired at " + formatTime(domain.ProfileExpiresAtMs), calibrateStep
	case domain.Margin < 0:
		return DomainBlocked, fmt.Sprintf("the validators that are not excluded, respond and have a working judge weigh %d, and the threshold is %d",
			rule.SumWeight(domain.usable), domain.Threshold), a.describeUnblocking(domain)
	case len(domain.BlockingLineages) > 0:
		return DomainBlocked, "too few endorsements come from " + strings.Join(domain.BlockingLineages, ", "), a.describeUnblocking(domain)
	case slices.Contains(a.status.GetOutage().GetWaitingDomains(), domain.Name), !rule.CanDecide(domain.usable, cmp.Or(domain.WaivedLineages...)):
		return DomainBlocked, "the minimum of a lineage is out of reach and not waived", a.describeUnblocking(domain)
	}
	for _, failing := range a.status.GetFailingDomains() {
		if failing.GetDomain() == "" || failing.GetDomain() == domain.Name {
			return DomainFailing, failing.GetDescription(), "run `declog explain` on the latest entries; the next commit ends this state"
		}
	}
	return DomainActive, "", ""
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }
