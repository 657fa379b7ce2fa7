package terraform

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ActionUnmapped is the action of a change that stands for whatever a resource does outside the shipped domains.
const ActionUnmapped = "terraform.unmapped"

// awsProvider matches the provider's name in plans of Terraform 0.12, of later versions and of OpenTofu.
var awsProvider = regexp.MustCompile(`^(aws(\.[\w-]+)?|registry\.(terraform\.io|opentofu\.org)/hashicorp/aws)$`)

// Change is one change that a plan makes.
type Change struct {
	*pb.Change
	// Address is the resource's address in the plan.
	Address string
	// Gaps says why the action is ActionUnmapped, and is otherwise empty.
	Gaps []string
	// CreatedAt is zero, or a time before which no plan can have had this change.
	CreatedAt time.Time
}

// GetDigest identifies the change.
func (c Change) GetDigest() signing.Digest {
	return signing.Hash("terraform-change", []byte(c.GetAction()), []byte(c.GetResource()), []byte(c.GetContent()))
}

// resourceType is the mapping of one type of resource.
type resourceType struct {
	// mapValues adds the changes from before to after. One of them is nil unless the resource is updated in place.
	mapValues func(m *resourceMapper, before, after attributes)
	// mapped are the attributes that mapValues accounts for.
	mapped []string
	// ignored are names, labels and computed identifiers. They may be set on creation, but not updated.
	ignored []string
}

func findResourceType(resource *resourceChange) (resourceType, bool) {
	if resource.Mode == "data" || !awsProvider.MatchString(resource.ProviderName) {
		return resourceType{}, false
	}
	if slices.Contains(dataStoreTypes, resource.Type) {
		return resourceType{mapValues: mapDataStore}, true
	}
	if mapping, isFound := firewallTypes[resource.Type]; isFound {
		return mapping, true
	}
	mapping, isFound := accessTypes[resource.Type]
	return mapping, isFound
}

// ListChanges returns the distinct changes of the plan, in its order. The plan is safe to apply only if every one
// is authorized. digestKey keys the digest that binds an unmapped change to the resource's values. It must be random
// and stay out of the log, so that a reader cannot test guesses of a secret.
func (p *Plan) ListChanges(digestKey []byte) ([]Change, error) {
	var changes []Change
	isListed := map[signing.Digest]bool{}
	for index := range p.document.ResourceChanges {
		resource := &p.document.ResourceChanges[index]
		if !resource.hasEffect() {
			continue
		}
		mapper := &resourceMapper{resource: resource, planTime: p.document.Timestamp, inputsDigest: p.inputsDigest[:]}
		if p.rootModule.hasProvisioner(resource.Type, resource.Name) {
			mapper.addGap("a provisioner runs commands")
		}
		mapper.mapResource(digestKey)
		if mapper.err != nil {
			return nil, fmt.Errorf("resource %s: %w", resource.Address, mapper.err)
		}
		for _, change := range mapper.changes {
			if digest := change.GetDigest(); !isListed[digest] {
				isListed[digest], changes = true, append(changes, change)
			}
		}
	}
	return changes, nil
}

// hasEffect reports whether applying the plan can do more with the resource than update the state. A plan lists a read
// if it is postponed to the application. Those of other providers, such as external and http, run programs or send requests.
func (r *resourceChange) hasEffect() bool {
	switch strings.Join(r.Change.Actions, ",") {
	case "no-op":
		return false
	case "read", "open":
		return !awsProvider.MatchString(r.ProviderName) || r.Type == "aws_lambda_invocation"
	}
	return true
}

// resourceMapper collects the changes of one resource, and the gaps: what those changes do not account for.
type resourceMapper struct {
	resource     *resourceChange
	planTime     time.Time
	inputsDigest []byte
	changes      []Change
	gaps         []string
	// gapCount includes repetitions, so that a caller can tell whether the values that it just read are complete.
	gapCount int
	err      error
}

func (m *resourceMapper) mapResource(digestKey []byte) {
	before, after := m.resource.redactValues()
	if mapping, isFound := findResourceType(m.resource); isFound {
		m.applyMapping(mapping, readValue[attributes](m, "before", before), readValue[attributes](m, "after", after))
	} else {
		m.addGap("resource type %s of provider %s has no mapping", m.resource.Type, m.resource.ProviderName)
	}
	if len(m.changes)+len(m.gaps) == 0 {
		m.addGap("no domain covers the changed attributes")
	}
	if len(m.gaps) == 0 {
		return
	}
	// The digest covers sensitive values. Otherwise, marking a value would allow changing it after a resolution.
	digest := hmac.New(sha256.New, digestKey)
	m.err = errors.Join(m.err, json.MarshalWrite(digest, []any{m.resource, m.inputsDigest, m.planTime}, json.Deterministic(true)))
	m.addChange(ActionUnmapped, m.formatPlanResource(), attributes{
		"actions": m.resource.Change.Actions, "attributes": m.resource.listChangedAttributes(), "gaps": m.gaps,
		"values_digest": fmt.Sprintf("hmac-sha256:%x", digest.Sum(nil)),
	})
	unmapped := &m.changes[len(m.changes)-1]
	unmapped.Gaps, unmapped.CreatedAt = m.gaps, m.planTime
}

func (m *resourceMapper) applyMapping(mapping resourceType, before, after attributes) {
	accounted := mapping.mapped
	switch actions := strings.Join(m.resource.Change.Actions, ","); {
	case actions == "update" && before != nil && after != nil:
		mapping.mapValues(m, before, after)
	case actions == "delete" && before != nil:
		mapping.mapValues(m, before, nil)
		return
	case (actions == "delete,create" || actions == "create,delete") && before != nil && after != nil:
		mapping.mapValues(m, before, nil)
		fallthrough
	case actions == "create" && after != nil:
		mapping.mapValues(m, nil, after)
		accounted = slices.Concat(mapping.mapped, mapping.ignored)
	default:
		m.addGap("actions %q have no mapping", actions)
		return
	}
	if len(accounted) == 0 { // mapValues has reported that it covers deletions only.
		return
	}
	for _, name := range m.resource.listChangedAttributes() {
		if !slices.Contains(accounted, name) {
			m.addGap("attribute %s has no mapping", name)
		}
	}
}

// formatPlanResource names a resource by its address, for lack of an identifier in the cloud.
func (m *resourceMapper) formatPlanResource() string { return "terraform/" + m.resource.Address }

// addGap records a reason why the resource is unmapped. It goes into the log, so it must quote no value.
func (m *resourceMapper) addGap(format string, arguments ...any) {
	m.gapCount++
	if gap := fmt.Sprintf(format, arguments...); !slices.Contains(m.gaps, gap) {
		m.gaps = append(m.gaps, gap)
	}
}

func (m *resourceMapper) addChange(action, resource string, content attributes) {
	encoded, marshalErr := json.Marshal(content)
	canonical, err := justification.CanonicalizeContent(encoded)
	m.err = errors.Join(m.err, marshalErr, err)
	m.changes = append(m.changes, Change{Change: &pb.Change{Action: action, Resource: resource, Content: canonical}, Address: m.resource.Address})
}

func (m *resourceMapper) formatReason() string { return "Terraform resource " + m.resource.Address }
