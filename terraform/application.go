package terraform

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
)

// Application assigns each Write of a saved plan to a resource, and says which changes must be authorized first. It is safe for concurrent use.
//
// Invariant: BeginWrite permits each operation of a resource at most once, and only with values that Workspace.Changes, an exemption
// or the changes of its Step cover.
//
//	state          a write needs                            next state
//	stateDecided   the values that were decided             stateDecided
//	stateExempt    exempt values that the plan showed       stateExempt
//	stateDeferred  a decision on its final values           stateDecided, if the write succeeds
//
// A write that agrees with the plan, but not with the first two rows, is treated as deferred.
type Application struct {
	// Workspace has the changes whose values the plan shows. They must be claimed before the first write.
	Workspace *Workspace
	// DeferredAddresses are those of the resources that are decided on their final values.
	DeferredAddresses []string

	mask *outputMask
	// hasStateOnlyChange is set if Workspace has a change that no write shows, so that only Terraform's success proves it.
	hasStateOnlyChange bool
	// effectsMutex is held from the mapping of a deferred rule or policy until its write has ended, so that each is judged with all earlier ones.
	effectsMutex sync.Mutex
	// mutex guards the fields below, and is taken after effectsMutex.
	mutex sync.Mutex
	// stepEnded is signaled when a Step finishes.
	stepEnded sync.Cond
	// plan has the final values of each resource that was written.
	plan      *Plan
	resources []*pendingResource
	// occurrences counts the writes with several candidates, by their values.
	occurrences map[string]int
}

type resourceState int

const (
	stateDecided resourceState = iota
	stateExempt
	stateDeferred
)

type pendingResource struct {
	// planned is the change as the saved plan has it. current is its element of Application.plan.
	planned, current *resourceChange
	state            resourceState
	wasDeferred      bool
	// account is empty unless the plan binds one.
	account string
	// mapper has the decision that covers the resource's writes. Its unknownPaths are set if only the final values show which restrictions apply.
	mapper *resourceMapper
	// operations have not begun. unfinishedCount also counts those that are running or have failed.
	operations      []string
	unfinishedCount int
	// isWriting is set between BeginWrite and Finish. A resource has one step at a time.
	isWriting bool
	// mayBeCreated is set if a creation that can belong to the resource has succeeded, whichever candidate's operation it used.
	// hasEarlyDeletion is set if the old object of a deferred replacement was then deleted with a decision of its own.
	mayBeCreated, hasEarlyDeletion bool
}

// copyForProxy returns the plan that an Application changes.
func (p *Plan) copyForProxy() (*Plan, error) {
	if p.sources == nil {
		return nil, fmt.Errorf("the plan lacks its configuration files: %w", ErrSavedPlanRequired)
	}
	plan := *p
	plan.isProxied, plan.document.ResourceChanges = true, slices.Clone(plan.document.ResourceChanges)
	return &plan, nil
}

// CheckApplication returns the error with which CreateApplication would refuse the plan. It writes nothing.
func (p *Plan) CheckApplication() error {
	plan, err := p.copyForProxy()
	if err == nil {
		_, err = plan.mapResources(nil)
	}
	return err
}

// CreateApplication is CreateWorkspace for a plan that is applied through a proxy of its providers.
func CreateApplication(directory string, original *Plan) (*Application, error) {
	plan, err := original.copyForProxy()
	if err != nil {
		return nil, err
	}
	workspace, err := CreateWorkspace(directory, plan)
	if err != nil {
		return nil, err
	}
	mappers, err := plan.mapResources(workspace.digestKey)
	if err != nil {
		return nil, err
	}
	changes := map[objectKey]*resourceChange{}
	for index, r := range plan.document.ResourceChanges {
		changes[objectKey{r.Address, r.Deposed}] = &plan.document.ResourceChanges[index]
	}
	a := &Application{Workspace: workspace, plan: plan, occurrences: map[string]int{}, mask: newOutputMask(plan)}
	a.stepEnded.L = &a.mutex
	for _, m := range mappers {
		r := m.resource
		hasNoWrite := r.ProviderName == builtinProvider || slices.Contains(r.Change.Actions, "forget") || slices.Contains(r.Change.Actions, "no-op")
		a.hasStateOnlyChange = a.hasStateOnlyChange || hasNoWrite && len(m.changes) > 0
		if r.ProviderName == builtinProvider { // It has no process, and changes only the state.
			continue
		}
		pending := &pendingResource{planned: r, current: changes[objectKey{r.Address, r.Deposed}], state: m.state, wasDeferred: m.state == stateDeferred, mapper: m}
		pending.operations = slices.DeleteFunc(slices.Clone(r.Change.Actions), func(action string) bool { return action == "forget" || action == "no-op" })
		if pending.unfinishedCount = len(pending.operations); IsAWSProvider(r.ProviderName) {
			pending.account = m.findBoundAccount()
		}
		if a.resources = append(a.resources, pending); m.state == stateDeferred {
			a.DeferredAddresses = append(a.DeferredAddresses, r.Address)
		}
	}
	// A write can match several resources. The one with the fewest unknown values can match the fewest other writes.
	countUnknowns := func(r *pendingResource) int { return len(r.planned.listUnknownPaths("", r.planned.getNewValues())) }
	slices.SortStableFunc(a.resources, func(first, second *pendingResource) int {
		return cmp.Or(cmp.Compare(first.state, second.state), countUnknowns(first)-countUnknowns(second))
	})
	return a, nil
}

// deferResource takes the result of mapResource in a proxied plan. It sets stateDeferred if the final values resolve it or all gaps.
func (m *resourceMapper) deferResource(mappingErr error) error {
	isUnknown := errors.Is(mappingErr, ErrUnknownValue)
	deletesFirst := slices.Equal(m.resource.Change.Actions, []string{"delete", "create"})
	switch {
	case m.plan.mayRunProvisioner(m.resource):
		return m.resource.wrapError(errors.New("its provisioner would run commands outside the proxy"))
	case !m.resource.isManaged():
		return m.resource.wrapError(errors.New("reading it can have an effect, which the proxy does not permit"))
	case isUnknown && deletesFirst:
		return m.resource.wrapError(fmt.Errorf("attribute %s is %w, so its replacement could be refused after the deletion; set create_before_destroy", m.unknownPaths[0], ErrUnknownValue))
	case !isUnknown && (mappingErr != nil || len(m.gaps) == 0 || m.hasLastingGap || deletesFirst):
		return mappingErr
	}
	for _, change := range m.changes { // The final values of an existing resource can still show a narrowing.
		if err := domains.CheckChangeRules(change.Change); err != nil && m.before == nil {
			return m.resource.wrapError(fmt.Errorf("the shipped policy refuses the known values of its change %s: %w", change.GetAction(), err))
		}
	}
	m.deferChanges()
	return m.resource.wrapError(m.err)
}

// deferConflictingRules also defers the known public rules of each group that has a deferred rule. The claim on the known changes stays open
// until Terraform ends, and would conflict with that on a further public rule. A resource that can escalate or be refused is still decided first.
func deferConflictingRules(mappers []*resourceMapper) {
	hasDeferredRule := map[string]bool{}
	for _, m := range mappers {
		if groupID, _ := m.after["security_group_id"].(string); groupID != "" && m.state == stateDeferred {
			hasDeferredRule[groupID] = true
		}
	}
	for _, m := range mappers {
		addsPublicRule := slices.ContainsFunc(m.newEffects.rules, func(rule firewallRule) bool { return hasDeferredRule[rule.groupID] && rule.isPublicIngress() })
		if addsPublicRule && m.state == stateDecided && len(m.gaps) == 0 && m.resource.Change.Actions[0] != "delete" &&
			!slices.ContainsFunc(m.changes, func(change Change) bool { return domains.CheckChangeRules(change.Change) != nil }) {
			m.deferChanges()
		}
	}
}

// RecordRead takes the result of a data source that the plan postponed, so that copies of its sensitive values stay out of the log.
func (a *Application) RecordRead(resourceType string, values map[string]any) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, r := range a.plan.document.ResourceChanges { // The protocol has no addresses, so the marks of each candidate apply.
		if !r.isManaged() && r.Type == resourceType {
			read := stateResource{r.resourceIdentity, values, r.Change.AfterSensitive}
			a.plan.postponedReads = append(a.plan.postponedReads, read)
			a.mask.addResource(read)
		}
	}
}

// Step is a write that has begun. The caller must call Finish.
type Step struct {
	// Workspace is nil if Application.Workspace covers the write. Otherwise its changes and exemptions must be claimed first.
	Workspace *Workspace
	// Aliases, if set, has no changes. Its restrictions must be checked first.
	Aliases *Workspace
	// ObjectID is the same for both writes of a replacement.
	ObjectID string

	application       *Application
	resource          *pendingResource
	candidates        []*pendingResource
	write             *Write
	holdsEffectsMutex bool
}

// BeginWrite returns an error if the write is not in the plan, or if its object has changed since the plan.
func (a *Application) BeginWrite(write *Write) (*Step, error) {
	resource, candidates, isCovered := a.reserveOperation(write)
	if resource == nil {
		return nil, fmt.Errorf("the plan has no operation %s on a resource %s with these values in account %q", write.getOperation(), write.Type, write.Account)
	}
	step := &Step{ObjectID: joinAddress(resource.planned.Address, resource.planned.Deposed), application: a, resource: resource, candidates: candidates, write: write}
	write.HasMarkedPrior = write.Prior != nil && slices.ContainsFunc(candidates, func(r *pendingResource) bool {
		return r.planned.findSensitivePath(r.planned.getOldValues(), r.planned.Change.BeforeSensitive) != "" || r.planned.findSensitiveName() != ""
	})
	if mapping, _ := findResourceType(resource.planned); !isCovered && mapping.readEffects != nil {
		a.effectsMutex.Lock()
		step.holdsEffectsMutex = true
	}
	err := resource.planned.wrapError(write.readCurrentObjects())
	if err == nil && !isCovered {
		step.Workspace, err = step.mapFinalValues()
	} else if err == nil {
		a.mutex.Lock()
		step.Aliases = step.listAliases()
		a.mutex.Unlock()
		err = step.checkOwner()
	}
	if err != nil {
		step.Finish(nil, false)
		return nil, err
	}
	return step, nil
}

// reserveOperation returns the candidate whose operation write uses, or nil, and whether Workspace covers the write.
func (a *Application) reserveOperation(write *Write) (selected *pendingResource, candidates []*pendingResource, isCovered bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	candidates = a.listCandidates(write)
	for selected, isCovered = a.selectCandidate(write, candidates); selected != nil && selected.isWriting; selected, isCovered = a.selectCandidate(write, candidates) {
		a.stepEnded.Wait()
	}
	if selected != nil {
		selected.isWriting = true
		selected.operations = slices.DeleteFunc(selected.operations, func(other string) bool { return other == write.getOperation() })
	}
	return selected, candidates, isCovered
}

// isEarlyDeletion reports whether write deletes the old object of a deferred replacement whose creation has not been decided.
func (r *pendingResource) isEarlyDeletion(write *Write) bool {
	return r.state == stateDeferred && write.Planned == nil && r.planned.Change.After != nil
}

// selectCandidate is reserveOperation without its effects. The caller must hold a.mutex.
func (a *Application) selectCandidate(write *Write, candidates []*pendingResource) (selected *pendingResource, isCovered bool) {
	for _, r := range candidates {
		if !slices.Contains(r.operations, write.getOperation()) || r.isEarlyDeletion(write) && !r.mayBeCreated {
			continue
		}
		isCovered = r.state == stateDecided && write.matchesDecision(r.planned) ||
			r.state == stateExempt && len(r.mapper.unknownPaths) == 0 && a.plan.findExemption(r.buildFinalChange(write)) != nil
		if isCovered || r.state == stateDeferred {
			selected = r
			break
		}
		selected = cmp.Or(selected, r)
	}
	return selected, isCovered
}

func (r *pendingResource) buildFinalChange(write *Write) *resourceChange {
	final := *r.planned
	if r.isEarlyDeletion(write) {
		final.Change.Actions, final.Change.After, final.Change.AfterUnknown = []string{"delete"}, nil, nil
	} else if r.hasEarlyDeletion {
		final.Change.Actions, final.Change.Before = []string{"create"}, nil
	}
	if final.write = write; write.Planned != nil {
		after := maps.Clone(write.Planned)
		for name, value := range write.Config { // A provider can plan a configured value as unknown.
			if after[name] == unknownValue && !isUnset(value) {
				after[name] = value
			}
		}
		final.Change.After, final.Change.AfterUnknown = after, nil
	}
	return &final
}

// mapFinalChange calls mapChange with the mapper of final, which replaces r beside the known and the written values of all other resources.
// The caller must hold a.mutex.
func (a *Application) mapFinalChange(r *pendingResource, final *resourceChange, mapChange func(*resourceMapper) error) error {
	previous := *r.current
	defer func() { *r.current = previous }()
	*r.current = *final
	mappers := a.plan.readResources(a.Workspace.digestKey)
	return mapChange(mappers[slices.IndexFunc(mappers, func(m *resourceMapper) bool { return m.resource.write == final.write })])
}

func (s *Step) mapFinalValues() (*Workspace, error) {
	a, r := s.application, s.resource
	a.mutex.Lock()
	defer a.mutex.Unlock()
	final, workspace := r.buildFinalChange(s.write), *a.Workspace
	if len(s.candidates) > 1 {
		for _, candidate := range s.candidates {
			final.candidates = append(final.candidates, candidate.planned)
		}
		key := fmt.Sprintf("%q %q %#v %#v", s.write.Type, s.write.Account, s.write.Prior, final.Change.After)
		a.occurrences[key]++
		final.writeKey = fmt.Sprint(key, a.occurrences[key])
	}
	err := a.mapFinalChange(r, final, func(m *resourceMapper) (err error) {
		if workspace.ExemptResources = m.appendExemptResource(nil); len(workspace.ExemptResources) > 0 {
			m.state = stateExempt
		} else {
			err = m.mapResource()
		}
		r.mapper, workspace.Changes, workspace.references = m, collectChanges(m), listReferences(m)
		return err
	})
	if err == nil && len(workspace.Changes) > 0 {
		err = s.checkOtherCandidates()
	}
	if err == nil {
		err = r.planned.wrapError(checkDisclosure(r.mapper))
	}
	if err != nil {
		return nil, err
	}
	return &workspace, workspace.writeChanges()
}

// CheckCurrentObject returns an error if the object has changed since the plan. Call it again after a decision, which can take minutes.
func (s *Step) CheckCurrentObject() error {
	if err := s.write.readCurrentObjects(); err != nil {
		return s.resource.planned.wrapError(err)
	}
	return s.checkOwner()
}

func (s *Step) checkOwner() error {
	s.application.mutex.Lock()
	defer s.application.mutex.Unlock()
	return s.resource.planned.wrapError(s.resource.mapper.checkCurrentOwner(s.write.owner))
}

// CompletesChange reports whether one of the step's changes is applied once its write succeeds.
// In a replacement that creates first, all changes but the new rules and grants also need the deletion.
func (s *Step) CompletesChange(change Change) bool {
	return s.write.Prior != nil || s.resource.hasEarlyDeletion || !slices.Equal(s.resource.planned.Change.Actions, []string{"create", "delete"}) ||
		change.GetAction() == actionAddRule || change.GetAction() == actionGrant
}

// Finish ends the step. newState is the provider's result, and nil for a deletion or a write that was not sent.
func (s *Step) Finish(newState map[string]any, isApplied bool) {
	a, r := s.application, s.resource
	if s.holdsEffectsMutex {
		defer a.effectsMutex.Unlock()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if newState != nil { // A failed write can also have changed the object.
		r.current.write, r.current.Change.After, r.current.Change.AfterUnknown = s.write, newState, nil
		for _, candidate := range s.candidates {
			planned := candidate.planned
			a.mask.addResource(stateResource{planned.resourceIdentity, newState, planned.Change.AfterSensitive})
		}
		for _, other := range s.listOtherBlocks() { // The marks of each candidate apply to the result.
			a.plan.postponedReads = append(a.plan.postponedReads, stateResource{other.planned.resourceIdentity, newState, other.planned.Change.AfterSensitive})
		}
	}
	r.isWriting = false
	a.stepEnded.Broadcast()
	if r.current.isApplied = isApplied; !isApplied {
		return
	}
	for _, candidate := range s.candidates {
		candidate.mayBeCreated = candidate.mayBeCreated || s.write.Prior == nil
	}
	if r.unfinishedCount--; r.isEarlyDeletion(s.write) {
		r.hasEarlyDeletion = true
	} else if r.state == stateDeferred {
		r.state = stateDecided
	}
}

// HasAppliedWorkspace reports whether writes have applied all of Workspace.Changes.
func (a *Application) HasAppliedWorkspace() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.hasStateOnlyChange && !slices.ContainsFunc(a.resources, func(r *pendingResource) bool {
		return r.state == stateDecided && !r.wasDeferred && r.unfinishedCount > 0
	})
}
