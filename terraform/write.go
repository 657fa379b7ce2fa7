package terraform

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Write is one call that makes a provider create, update or delete an object. The protocol has no addresses and no sensitivity marks.
type Write struct {
	// Provider is a source address, such as registry.terraform.io/hashicorp/aws.
	Provider, Type string
	// Account is that of the provider's credentials. It is empty except for AWS.
	Account string
	// These are JSON values. Prior is nil in a creation, and Planned and Config are nil in a deletion.
	// Planned has GetUnknownValue for each value that the provider computes.
	Prior, Planned, Config map[string]any
	// ReadObject returns the current values of the object of this type with id, or of Prior if id is empty. They are nil if it does not exist.
	ReadObject func(id string) (map[string]any, error)
	// ReadOtherObject is ReadObject for another type. state has the attributes that identify the object.
	ReadOtherObject func(resourceType string, state map[string]any) (map[string]any, error)

	// HasMarkedPrior is set by Application.BeginWrite if the state marks a listed value of Prior. If such a write fails, Terraform must
	// get no state, because it would store that without the marks.
	HasMarkedPrior bool

	// owner has the values that readOwner read last.
	owner attributes
}

// GetUnknownValue returns the placeholder for Write.Planned.
func GetUnknownValue() any { return unknownValue }

// IsAWSProvider reports whether a source address names the provider that has accounts and a mapping.
func IsAWSProvider(address string) bool { return normalizeProvider(address) == awsProvider }

// IsHarmlessRead reports whether a data source, or else an ephemeral resource, is known to have no effect.
func IsHarmlessRead(provider, resourceType string, isEphemeral bool) bool {
	return IsAWSProvider(provider) && readOnlyType().MatchString(resourceType) ||
		isEphemeral && harmlessEphemeralType().MatchString(resourceType) && (IsAWSProvider(provider) || stateOnlyProviders[normalizeProvider(provider)])
}

func (w *Write) getOperation() string {
	switch {
	case w.Prior == nil:
		return "create"
	case w.Planned == nil:
		return "delete"
	}
	return "update"
}

// readCurrentObjects reads the written object and its owner. Its error is also that of checkCurrentObject.
func (w *Write) readCurrentObjects() error {
	if err := w.checkCurrentObject(); err != nil {
		return err
	}
	return w.readOwner()
}

// checkCurrentObject returns an error if the cloud differs from what the plan assumes about the written object.
func (w *Write) checkCurrentObject() error {
	if !IsAWSProvider(w.Provider) {
		return nil
	}
	if w.Prior == nil {
		return w.checkPolicyIsAbsent()
	}
	current, err := w.ReadObject("")
	if err != nil {
		return fmt.Errorf("read the current object: %w", err)
	}
	if current == nil && w.Planned != nil {
		return errors.New("the object was deleted outside the plan's state; plan again with a refresh")
	}
	identity := resourceIdentity{ProviderName: w.Provider, Type: w.Type}
	for _, name := range slices.Sorted(maps.Keys(current)) {
		isMetadata := slices.Contains(metadataAttributes, name)
		isDeletedSize := name == "size_in_bytes" && w.Planned == nil
		if !isMetadata && !isDeletedSize && !identity.isListed(current, name) || name == "status" { // A status changes by itself.
			continue
		}
		// A group repeats its rule resources and a role its policy resources, which the same plan may have changed or deleted.
		hasGained, hasLost := !isSubset(current[name], w.Prior[name]), !isSubset(w.Prior[name], current[name])
		if hasGained && (w.Planned == nil || isMetadata) || (hasGained || hasLost) && w.mayWriteAttribute(name) {
			return fmt.Errorf("attribute %s changed outside the plan's state; plan again with a refresh", name)
		}
	}
	return nil
}

func (w *Write) mayWriteAttribute(name string) bool {
	return w.Planned != nil && (!isUnset(w.Config[name]) || !matchesValue(w.Planned[name], w.Prior[name], acceptAny))
}

// checkPolicyIsAbsent refuses a new inline policy that would overwrite one, which AWS does without an error.
func (w *Write) checkPolicyIsAbsent() error {
	name, isNamed := w.Planned["name"].(string)
	if accessTypes[w.Type].mapped == nil || !isNamed {
		return nil
	}
	current, err := w.ReadObject(fmt.Sprintf("%s:%s", w.Planned[findOwnerReference(w.Type).attribute], name))
	if current != nil {
		return errors.New("the principal already has an inline policy of this name; import it or choose another name")
	}
	return err
}

// isSubset reports whether each scalar in value is also in other, at the same path apart from list indexes.
func isSubset(value, other any) bool {
	switch value := value.(type) {
	case attributes:
		members, _ := other.(attributes)
		for name, member := range value {
			if _, exists := members[name]; !isSubset(member, members[name]) || member == "" && !exists { // A tag can consist of its key.
				return false
			}
		}
		return true
	case []any:
		return !slices.ContainsFunc(value, func(element any) bool {
			return !slices.ContainsFunc(listElements(other), func(candidate any) bool { return isSubset(element, candidate) })
		})
	}
	return isEmpty(value) || matchesValue(other, value, acceptAny)
}

func acceptAny(any) bool { return true }

// matchesValue reports whether actual equals expected, except for values that expected has as unknown and that satisfy accept.
// It ignores the order of elements, because that of a set depends on its unknown values.
func matchesValue(expected, actual any, accept func(actual any) bool) bool {
	if expected == unknownValue {
		return accept(actual)
	}
	if isUnset(expected) || isUnset(actual) {
		return isUnset(expected) && isUnset(actual)
	}
	switch expected := expected.(type) {
	case attributes:
		members, isObject := actual.(attributes)
		return isObject && !slices.ContainsFunc(listDifferences(expected, members, isUnset), func(name string) bool {
			return !matchesValue(expected[name], members[name], accept)
		})
	case []any:
		elements, _ := actual.([]any)
		return matchesElements(expected, elements, accept)
	}
	// The protocol has a string for each number that is no exact float64.
	expectedText, _ := formatScalar(expected)
	actualText, isScalar := formatScalar(actual)
	return isScalar && expectedText == actualText
}

// matchesElements finds a perfect matching with augmenting paths.
func matchesElements(expected, actual []any, accept func(any) bool) bool {
	if len(expected) != len(actual) {
		return false
	}
	partners := map[int]int{} // From an index of actual to one of expected.
	var assignElement func(index int, isVisited map[int]bool) bool
	assignElement = func(index int, isVisited map[int]bool) bool {
		for offset := range actual {
			candidate := (index + offset) % len(actual)
			if isVisited[candidate] || !matchesValue(expected[index], actual[candidate], accept) {
				continue
			}
			isVisited[candidate] = true
			if partner, isTaken := partners[candidate]; !isTaken || assignElement(partner, isVisited) {
				partners[candidate] = index
				return true
			}
		}
		return false
	}
	for index := range expected {
		if !assignElement(index, map[int]bool{}) {
			return false
		}
	}
	return true
}

// matchesPlan reports whether the write has the type, the prior state and the known values of r. Inert values may differ.
func (w *Write) matchesPlan(r *resourceChange) bool {
	after := r.getNewValues()
	return r.ProviderName == w.Provider && r.Type == w.Type && (w.Prior == nil || matchesValue(r.getOldValues(), w.Prior, acceptAny)) &&
		(w.Planned == nil || !slices.ContainsFunc(listDifferences(after, w.Planned, isUnset), func(name string) bool {
			return !r.isInert(name) && !matchesValue(after[name], w.Planned[name], acceptAny)
		}))
}

// matchesDecision reports whether the write sets only what a decision on r has seen, and leaves its unknown values to the provider.
func (w *Write) matchesDecision(r *resourceChange) bool {
	after := r.getNewValues()
	return w.Planned == nil || !slices.ContainsFunc(listDifferences(after, w.Planned, isUnset), func(name string) bool {
		isUndecided := len(r.listUnknownPaths("", attributes{name: after[name]})) > 0 && !isUnset(w.Config[name])
		return !matchesValue(after[name], w.Planned[name], func(actual any) bool { return !isUndecided || actual == unknownValue || isUnset(actual) })
	})
}
