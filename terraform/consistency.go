package terraform

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// stateValues is the member planned_values of a plan, or the values of its prior state.
type stateValues struct {
	RootModule stateModule `json:"root_module"`
}

type stateModule struct {
	Resources    []stateResource `json:"resources"`
	ChildModules []stateModule   `json:"child_modules"`
}

type stateResource struct {
	resourceIdentity
	Values          attributes `json:"values"`
	SensitiveValues any        `json:"sensitive_values"`
}

func (m stateModule) listResources() []stateResource {
	resources := slices.Clone(m.Resources)
	for _, child := range m.ChildModules {
		resources = append(resources, child.listResources()...)
	}
	return resources
}

// objectKey identifies the current or a deposed object of a resource instance.
type objectKey struct{ address, deposed string }

// collectUnplanned sets p.unplanned.
func (p *Plan) collectUnplanned(priorResources []stateResource) {
	isMentioned := map[string]bool{}
	for _, change := range p.document.ResourceChanges {
		isMentioned[change.Address], isMentioned[change.PreviousAddress] = true, true
	}
	for _, prior := range priorResources {
		if prior.isManaged() && !isMentioned[prior.Address] {
			change := valueChange{Actions: []string{"no-op"}, Before: prior.Values, After: prior.Values, BeforeSensitive: prior.SensitiveValues}
			p.unplanned = append(p.unplanned, resourceChange{resourceIdentity: prior.resourceIdentity, Change: change})
		}
	}
}

// checkConsistency compares resource_changes with the rest of the plan, which reveals a filter or an edit.
func (p *Plan) checkConsistency() error {
	d := &p.document
	changes, isMentioned := map[objectKey]*resourceChange{}, map[string]bool{}
	for index, change := range d.ResourceChanges {
		key := objectKey{change.Address, change.Deposed}
		if changes[key] != nil {
			return fmt.Errorf("resource_changes has %.200s twice", change.Address)
		}
		changes[key] = &d.ResourceChanges[index]
	}
	isApplyable := len(d.ResourceDrift) > 0
	for _, change := range slices.Concat(d.ResourceChanges, d.ResourceDrift) {
		isMentioned[change.Address], isMentioned[change.PreviousAddress] = true, true
		isApplyable = isApplyable || !slices.Contains(change.Change.Actions, "no-op") || change.PreviousAddress != "" || change.Change.Importing != nil
	}
	for _, output := range d.OutputChanges {
		isApplyable = isApplyable || !slices.Contains(output.Actions, "no-op")
	}
	for _, planned := range cmp.Or(d.PlannedValues, &stateValues{}).RootModule.listResources() {
		if change := changes[objectKey{address: planned.Address}]; planned.isManaged() && (change == nil || !change.leadsTo(planned.Values)) {
			return fmt.Errorf("resource_changes lacks the change that gives %.200s its planned_values", planned.Address)
		}
	}
	isTargeted := d.Complete != nil && !*d.Complete
	for _, prior := range p.unplanned {
		if isMentioned[prior.Address] {
			continue
		}
		// OpenTofu does not mark a targeted plan, so there only a missing deletion shows.
		isConfigured := p.findConfiguration(prior.Address) != nil
		if !isTargeted && (!isConfigured || d.Complete != nil && len(changes) > 0 || len(changes)+len(d.ResourceDrift) == 0) {
			return fmt.Errorf("resource_changes lacks %.200s of prior_state", prior.Address)
		}
	}
	if d.Applyable && !isApplyable {
		return errors.New("applyable is true, but resource_changes lacks a change")
	}
	return nil
}

// leadsTo reports whether the resource exists after the change, and contradicts no string, number or boolean in planned.
func (r *resourceChange) leadsTo(planned attributes) bool {
	after, _ := r.Change.After.(attributes)
	for name, value := range planned {
		switch value.(type) {
		case string, float64, bool:
			if after == nil || after[name] != nil && after[name] != value {
				return false
			}
		}
	}
	return true
}
