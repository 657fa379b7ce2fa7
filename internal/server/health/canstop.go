package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// StopCheck is the output of 'declog status --can-stop --json'.
//
// A validator counts only if it has answered that it is ready, and the ledger finds it responsive. The ledger alone
// would count one that stopped a moment ago, and two consecutive checks would then permit two stops.
type StopCheck struct {
	Validator string `json:"validator"`
	CanStop   bool   `json:"can_stop"`
	// Obstacles is empty if and only if CanStop is set.
	Obstacles []string `json:"obstacles"`
	// Absent names the other validators that do not count.
	Absent []string `json:"absent"`
}

// CheckStop tells whether ordering, the commits of each domain and the reads of the history would continue without the
// named validator. It returns an error for a name that is not in the committee.
func (c *Cluster) CheckStop(name string) (StopCheck, error) {
	log := cmp.Or(c.Governance.Log, c.Log)
	stopped, isMember := log.FindValidatorByName(name)
	if !isMember {
		return StopCheck{}, fmt.Errorf("%q is not a validator of epoch %d", name, log.GetEpoch())
	}
	var remaining, complete validatorset.Set
	for _, status := range c.listReady() {
		index, isMember := log.FindValidatorByName(status.GetValidator())
		isResponsive := !slices.Contains(c.Reference.GetUnresponsiveValidators(), status.GetValidator())
		if isMember && isResponsive && index != stopped {
			if remaining.Add(index); status.GetHistoryComplete() {
				complete.Add(index)
			}
		}
	}
	check := StopCheck{Validator: name, Obstacles: []string{}, Absent: []string{}}
	for index, validator := range log.Validators {
		if index != stopped && !remaining.Contains(index) {
			check.Absent = append(check.Absent, validator.GetName())
		}
	}
	addObstacle := func(format string, arguments ...any) {
		check.Obstacles = append(check.Obstacles, fmt.Sprintf(format, arguments...))
	}
	if count, quorum := remaining.Count(), log.Committee.GetQuorumSize(); count < quorum {
		addObstacle("%d ready validators would remain, and ordering needs %d", count, quorum)
	}
	if c.Reference.GetOrderedEpoch() > c.Reference.GetEpoch() {
		addObstacle("epoch %d is ending, and the next one may need other validators", c.Reference.GetEpoch())
	}
	if c.Report == nil {
		addObstacle("the state of the domains is unknown: %v", c.Err)
	} else {
		check.Obstacles = append(check.Obstacles, c.listDomainObstacles(remaining)...)
	}
	check.Obstacles = append(check.Obstacles, listShardObstacles(log, complete)...)
	check.CanStop = len(check.Obstacles) == 0
	return check, nil
}

// listDomainObstacles omits the domains that commit nothing whichever validators run.
func (c *Cluster) listDomainObstacles(remaining validatorset.Set) (obstacles []string) {
	for _, domain := range c.Report.Domains {
		rule := c.Governance.Log.FindDomain(domain.Name).Rule
		if rule == nil || slices.Contains([]string{DomainSuspended, DomainExpired, DomainUncalibrated}, domain.State) {
			continue
		}
		usable, waived := domain.usable.Intersect(remaining), cmp.Or(domain.WaivedLineages...)
		if rule.MeetsCommitCondition(usable, nil, waived) {
			continue
		}
		cause := fmt.Sprintf("keep the weight %d, and its threshold is %d", rule.SumWeight(usable), rule.Threshold)
		if lineages := rule.ListMissedMinimums(usable, waived); len(lineages) > 0 {
			cause = "miss the minimum of " + strings.Join(lineages, ", ")
		}
		obstacles = append(obstacles, fmt.Sprintf("domain %s would %s", domain.Name, cause))
	}
	return obstacles
}

// listShardObstacles requires that the data of each committee size stays readable although f holders lie, as far as the
// whole committee less one validator achieves that.
func listShardObstacles(log *genesis.Log, complete validatorset.Set) []string {
	holders, all := slices.Collect(complete.All()), slices.Collect(validatorset.NewRange(len(log.Validators)).All())
	for _, size := range append([]uint32{uint32(len(all))}, log.Membership.GetEarlierSizes()...) {
		layout := genesis.NewShardLayout(int(size))
		spareCount := max(min(log.ByzantineCount, layout.CountTolerableLosses(all)-1), 0)
		if layout.CountTolerableLosses(holders) < spareCount {
			return []string{fmt.Sprintf("%d validators with a complete history would remain, and reading it needs "+
				"%d different shards and %d spare holders", len(holders), layout.DataCount, spareCount)}
		}
	}
	return nil
}
