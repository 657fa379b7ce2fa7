package terraform

import (
	"fmt"
	"slices"
	"strings"
)

// The plugin protocol has no addresses, so a write can belong to each planned resource whose known values it has: its candidates.
// They include those whose operation an earlier write has used, because that write may have belonged to another one.
//
// Invariant: a write passes the checks of every candidate, and the log names all of them.

// listCandidates returns the candidates of write. The caller must hold a.mutex.
func (a *Application) listCandidates(write *Write) (candidates []*pendingResource) {
	for _, r := range a.resources {
		if !slices.Contains(r.planned.Change.Actions, write.getOperation()) || r.account != "" && r.account != write.Account {
			continue
		}
		if write.matchesPlan(r.planned) {
			candidates = append(candidates, r)
		}
	}
	return candidates
}

// listOtherBlocks returns one candidate for each block and set of marks other than those of the step's resource. Instances that share both give the same errors.
func (s *Step) listOtherBlocks() (others []*pendingResource) {
	formatKey := func(r *resourceChange) string {
		return fmt.Sprint(instanceKey().ReplaceAllString(r.Address, ""), r.Change.AfterUnknown, r.Change.AfterSensitive)
	}
	isListed := map[string]bool{formatKey(s.resource.planned): true}
	for _, r := range s.candidates {
		if key := formatKey(r.planned); !isListed[key] {
			isListed[key], others = true, append(others, r)
		}
	}
	return others
}

// checkOtherCandidates returns the error that the write would give as that of another candidate. The caller must hold the application's mutex.
func (s *Step) checkOtherCandidates() error {
	for _, r := range s.listOtherBlocks() {
		final := r.buildFinalChange(s.write)
		if s.write.Prior == nil { // The old object of a replacement is checked with the write that uses its operation.
			final.Change.Actions, final.Change.Before, final.Change.BeforeSensitive = []string{"create"}, nil, nil
		}
		if err := s.application.mapFinalChange(r, final, (*resourceMapper).mapResource); err != nil {
			return fmt.Errorf("the write has the known values of %d resources: %w", len(s.candidates), err)
		}
	}
	return nil
}

// listAliases returns nil unless the decision on a known resource covers a write that can also belong to a deferred one.
func (s *Step) listAliases() *Workspace {
	isDeferred := func(r *pendingResource) bool { return r != s.resource && r.wasDeferred }
	if !slices.ContainsFunc(s.candidates, isDeferred) {
		return nil
	}
	references := listReferences(s.resource.mapper)
	for _, r := range s.candidates {
		references[0].names = append(references[0].names, s.resource.mapper.listAddressNames(r.planned, false)...)
	}
	return &Workspace{references: references}
}

// listAddresses returns the sorted addresses of the resources to which the change can belong.
func (r *resourceChange) listAddresses() []string {
	addresses := []string{r.Address}
	for _, candidate := range r.candidates {
		addresses = append(addresses, candidate.Address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// findAddressPrefix returns the whole segments with which all of the sorted addresses begin.
func findAddressPrefix(addresses []string) string {
	prefix := addresses[0]
	for !strings.HasPrefix(addresses[len(addresses)-1], prefix) || prefix == addresses[0] {
		prefix = prefix[:strings.LastIndexAny(prefix[:len(prefix)-1], "./[")+1]
	}
	return prefix
}

// formatAddress returns the address for the log. It has no wildcard, which would match the restrictions of resources that are no candidates.
func (r *resourceChange) formatAddress() string {
	addresses := r.listAddresses()
	if len(addresses) == 1 {
		return r.Address
	}
	return fmt.Sprintf("%s(one of %d)", findAddressPrefix(addresses), len(addresses))
}

// listCandidateNames returns the result of listAddressNames for each candidate. A wildcard replaces more names than the log can have.
func (m *resourceMapper) listCandidateNames(hidesSensitiveValues bool) []string {
	names := m.listAddressNames(m.resource, hidesSensitiveValues)
	for _, candidate := range m.resource.candidates {
		names = append(names, m.listAddressNames(candidate, hidesSensitiveValues)...)
	}
	slices.Sort(names)
	if names = slices.Compact(names); hidesSensitiveValues && len(names) > 1 && len(m.encodeJSON(names)) > maxValueBytes {
		return []string{findAddressPrefix(names) + "*"}
	}
	return names
}

// listAddressNames returns the names by which a restriction can select the address of r, and its previous one.
func (m *resourceMapper) listAddressNames(r *resourceChange, hidesSensitiveValues bool) []string {
	names := []string{addressPrefix + shortenText(r.Address)}
	if previous := r.PreviousAddress; previous != "" {
		if block, _, _ := strings.Cut(previous, "["); hidesSensitiveValues &&
			m.checkCopies("", listInstanceKeys(previous)) != nil {
			previous = block + "[*"
		}
		names = append(names, addressPrefix+shortenText(previous))
	}
	return names
}
