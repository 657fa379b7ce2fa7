package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	maxListedNames = 4
	calibrateStep  = "run `declog judge collect`, and sign `declog governance draft --votes`"
	quorumStep     = "start the stopped validators, or restore the network between them"
	unreadyStep    = quorumStep + ", and look for `replica stopped` in their logs"
)

// describeValidators names whole zones, then whole lineages, then the first of the other validators.
func describeValidators(log *genesis.Log, validators validatorset.Set) string {
	var names []string
	remaining := validators
	addGroup := func(name string, members validatorset.Set) {
		if members.Intersect(remaining).Count() > 1 && members.Subtract(validators).IsEmpty() {
			names, remaining = append(names, name), remaining.Subtract(members)
		}
	}
	for _, zone := range policy.ListZones(log.Validators) {
		addGroup("zone "+zone.Name, zone.Members)
	}
	lineages := GroupByLineage(log)
	for _, validator := range log.Validators {
		addGroup("lineage "+validator.GetLineage(), lineages[validator.GetLineage()])
	}
	for position, index := range slices.Collect(remaining.All()) {
		if position == maxListedNames {
			return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), remaining.Count()-position)
		}
		names = append(names, log.Validators[index].GetName())
	}
	return strings.Join(names, ", ")
}

// findSufficientWaiver returns the lineage whose waiver alone would let a blocked domain commit, or "".
// Only one lineage can be waived, so the result must suffice without the waiver in force.
func findSufficientWaiver(domain Domain, rule *policy.Rule) string {
	if len(domain.BlockingLineages) == 1 && rule.CanDecide(domain.usable, domain.BlockingLineages[0]) {
		return domain.BlockingLineages[0]
	}
	return ""
}

// describeUnblocking returns the next step for a domain that lacks endorsements.
func (a assessor) describeUnblocking(domain Domain) string {
	log, steps := a.state.Log, []string(nil)
	addStep := func(format string, validators validatorset.Set) {
		if validators = validators.Subtract(log.Quarantined); !validators.IsEmpty() {
			steps = append(steps, fmt.Sprintf(format, describeValidators(log, validators)))
		}
	}
	addStep("start or reconnect %s", validatorset.NewRange(len(log.Validators)).Subtract(a.responsive))
	addStep("repair the agents or the model provider of %s", a.responsive.Subtract(a.usable))
	addStep("install a new profile to end the exclusion of %s", a.usable.Subtract(domain.usable))
	if len(steps) == 0 {
		steps = append(steps, "run `declog escalations list --groups` and `declog explain` to see why the lineage does not endorse")
	}
	text := strings.Join(steps, ", and ")
	if domain.sufficientWaiver == "" {
		return text + "; no waiver would suffice"
	}
	return fmt.Sprintf("%s; or commit without its veto after `declog governance waive %s`", text, domain.sufficientWaiver)
}

// listZoneWarnings names each zone that has no responsive validator.
func (c *Cluster) listZoneWarnings() (warnings []string) {
	if c.Report == nil || c.ReadyCount == 0 {
		return nil
	}
	responsive := newAssessor(c.Governance, c.Reference).responsive
	for _, zone := range policy.ListZones(c.Governance.Log.Validators) {
		if zone.Members.Intersect(responsive).IsEmpty() {
			warnings = append(warnings, fmt.Sprintf("zone %s is lost: none of its %d validators responds; start or reconnect them, and postpone restarts elsewhere", zone.Name, zone.Members.Count()))
		}
	}
	return warnings
}

// listJudgeWarnings names each validator whose judge works although one of its endpoints has failed.
func (c *Cluster) listJudgeWarnings() (warnings []string) {
	for _, status := range c.listReady() {
		if faults := status.GetDegradedJudgeEndpoints(); len(faults) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s uses only some endpoints of its judge: %s", status.GetValidator(), strings.Join(faults, "; ")))
		}
	}
	return warnings
}
