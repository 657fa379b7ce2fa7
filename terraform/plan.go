// Package terraform maps the output of `terraform show -json` and `tofu show -json` to changes of the shipped
// domains. Whatever it cannot express becomes a change with ActionUnmapped, which no shipped policy commits.
// docs/guide/terraform.md lists the mapping.
package terraform

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

const maxPlanBytes = 512 << 20

// supportedFormatVersion matches the versions from 0.1 to below 2.0.
var supportedFormatVersion = compileLazily(`^(0\.[1-9][0-9]*|1\.[0-9]+)$`)

// Plan is a parsed plan. It holds secrets in clear text.
type Plan struct {
	// ReferenceTime starts each grant, and is the time until which a deletion needs a backup. ParsePlan sets it from the
	// local clock, never from the plan, and OpenWorkspace to the time at which the workspace first read the plan.
	ReferenceTime time.Time
	// AllowsAnyAge makes OpenWorkspace accept an outdated ReferenceTime, any environment, and a Disclosure that lacks
	// lines. Set it only to record a result, never to submit or gate.
	AllowsAnyAge bool
	// IsRefreshed asserts that the planning command has read every resource and data source, and that its environment hid no tag.
	// SavedPlan.CreatePlan sets it. CreateWorkspace records it, and OpenWorkspace restores it.
	IsRefreshed bool
	// Account, if set, names the account of the credentials in the environment, which a plan need not show.
	Account string
	// Exemptions, if set, cover changes that ListChanges leaves out. A gate must verify that they are in force.
	Exemptions *pb.ExemptionList
	// Disclosure lists what the changes and the exempt resources may put into the log. If it is nil, they may put
	// nothing.
	Disclosure *disclosure.File

	document planDocument
	// plannedChanges is document.ResourceChanges without the final values of an Application.
	plannedChanges []resourceChange
	// digest covers the saved plan, or without one the whole document.
	digest [sha256.Size]byte
	// hasRootModule is set for every plan that Terraform or OpenTofu wrote.
	hasRootModule bool
	// configuredResources is indexed by the address without instance keys.
	configuredResources map[string]*resourceConfiguration
	// sources are the configuration files. They are nil without an unencrypted saved plan.
	sources      []string
	declarations declarations
	// resolvedProviders has the provider configuration that an unencrypted saved plan records for each object.
	resolvedProviders map[objectKey]providerAddress
	// unplanned has a no-op for each resource of the state that a targeted plan leaves out.
	unplanned []resourceChange
	// hasKnownProviderTags is set if the sources prove that no default tag was unknown while planning.
	hasKnownProviderTags bool
	// origin is zero without a saved plan.
	origin planOrigin
	// isProxied is set in the copy that an Application has.
	isProxied bool
	// postponedReads are the results of data sources during an Application, and those of writes under the address of each other candidate.
	postponedReads []stateResource
}

type planDocument struct {
	FormatVersion    string `json:"format_version"`
	TerraformVersion string `json:"terraform_version"`
	Errored          bool   `json:"errored"`
	Applyable        bool   `json:"applyable"`
	// Complete is nil in OpenTofu and before Terraform 1.8.
	Complete      *bool        `json:"complete"`
	PlannedValues *stateValues `json:"planned_values"`
	PriorState    struct {
		Values stateValues `json:"values"`
	} `json:"prior_state"`
	ResourceChanges           []resourceChange       `json:"resource_changes"`
	ResourceDrift             []resourceChange       `json:"resource_drift"`
	OutputChanges             map[string]valueChange `json:"output_changes"`
	DeferredChanges           []struct{}             `json:"deferred_changes"`
	ActionInvocations         []struct{}             `json:"action_invocations"`
	DeferredActionInvocations []struct{}             `json:"deferred_action_invocations"`
	Configuration             planConfiguration      `json:"configuration"`
	Variables                 map[string]struct {
		Value any `json:"value"`
	} `json:"variables"`
}

type resourceIdentity struct {
	Address      string `json:"address"`
	Mode         string `json:"mode"`
	Type         string `json:"type"`
	Name         string `json:"name"`
	ProviderName string `json:"provider_name"`
}

func (r resourceIdentity) isManaged() bool { return r.Mode != "data" && r.Mode != "ephemeral" }

type resourceChange struct {
	resourceIdentity
	PreviousAddress string      `json:"previous_address"`
	Deposed         string      `json:"deposed"`
	Change          valueChange `json:"change"`
	// write is nil until the plan's application has given the change its final values.
	write *Write
	// candidates are the planned resources to which write can belong, if there are several.
	candidates []*resourceChange
	// writeKey is set with candidates, and differs for each write. It has all final values, also secret ones, and numbers the writes with equal ones.
	writeKey string
	// isApplied is set if the provider has reported the success of write.
	isApplied bool
}

type valueChange struct {
	Actions         []string `json:"actions"`
	Before          any      `json:"before"`
	After           any      `json:"after"`
	AfterUnknown    any      `json:"after_unknown"`
	BeforeSensitive any      `json:"before_sensitive"`
	AfterSensitive  any      `json:"after_sensitive"`
	Importing       any      `json:"importing"`
}

type planConfiguration struct {
	Providers  map[string]attributes `json:"provider_config"`
	RootModule moduleConfiguration   `json:"root_module"`
}

type moduleConfiguration struct {
	Resources   []resourceConfiguration `json:"resources"`
	ModuleCalls map[string]struct {
		Expressions attributes          `json:"expressions"`
		Module      moduleConfiguration `json:"module"`
	} `json:"module_calls"`
	Outputs   attributes `json:"outputs"`
	Variables map[string]struct {
		Default   any  `json:"default"`
		Sensitive bool `json:"sensitive"`
		Ephemeral bool `json:"ephemeral"`
	} `json:"variables"`
}

type resourceConfiguration struct {
	resourceIdentity
	ProviderKey  string     `json:"provider_config_key"`
	Expressions  attributes `json:"expressions"`
	Provisioners []struct {
		Type        string     `json:"type"`
		Expressions attributes `json:"expressions"`
	} `json:"provisioners"`
}

// ReadPlanFile is ParsePlan for a file.
func ReadPlanFile(path string) (*Plan, error) { return readPlanFile(path, false) }

func readPlanFile(path string, isFromSavedPlan bool) (*Plan, error) {
	file, err := textfile.OpenFile(path, maxPlanBytes)
	if err != nil {
		return nil, fmt.Errorf("read plan: %w", err)
	}
	defer file.Close()
	plan, err := parsePlan(file, isFromSavedPlan)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

// ParsePlan reads a plan in UTF-8 or UTF-16. It refuses a state, a failed plan and every other JSON document,
// each of which would otherwise look like a plan without changes. Its errors quote no attribute value.
func ParsePlan(source io.Reader) (*Plan, error) { return parsePlan(source, false) }

// parsePlan looks for signs of a filter or an edit, unless isFromSavedPlan rules those out.
func parsePlan(source io.Reader, isFromSavedPlan bool) (*Plan, error) {
	const advice = "expected the output of 'terraform show -json PLANFILE'"
	var document planDocument
	limited := &io.LimitedReader{R: textfile.NewReader(source), N: maxPlanBytes}
	text, err := io.ReadAll(limited)
	if limited.N == 0 {
		return nil, fmt.Errorf("plan exceeds the limit of %d bytes", maxPlanBytes)
	}
	if err == nil {
		err = json.Unmarshal(text, &document)
	}
	if syntaxError, isSyntax := errors.AsType[*jsontext.SyntacticError](err); isSyntax {
		return nil, fmt.Errorf("invalid JSON or duplicate key at byte %d, %s", syntaxError.ByteOffset, advice)
	}
	if typeError, isType := errors.AsType[*json.SemanticError](err); isType {
		return nil, fmt.Errorf("invalid value at %q, %s", typeError.JSONPointer, advice)
	}
	switch {
	case err != nil:
		return nil, err
	case !supportedFormatVersion().MatchString(document.FormatVersion):
		return nil, fmt.Errorf("format_version is %.20q, not 0.1 to below 2.0; %s", document.FormatVersion, advice)
	case document.PlannedValues == nil && len(document.ResourceChanges) == 0:
		return nil, fmt.Errorf("document has neither planned_values nor resource_changes, so it may be a state; %s", advice)
	case document.Errored:
		return nil, errors.New("planning failed (errored is true), so the plan is incomplete")
	case len(document.DeferredChanges) > 0:
		return nil, errors.New("plan has deferred_changes, so it is incomplete")
	case len(document.ActionInvocations)+len(document.DeferredActionInvocations) > 0:
		return nil, errors.New("plan has action_invocations, which cannot be gated")
	}
	for index, resource := range document.ResourceChanges {
		if resource.Address == "" || len(resource.Change.Actions) == 0 {
			return nil, fmt.Errorf("resource_changes[%d] has no address or no change.actions", index)
		}
	}
	plan := &Plan{ReferenceTime: time.Now().UTC().Truncate(time.Second), document: document, plannedChanges: document.ResourceChanges}
	plan.hasRootModule = gjson.GetBytes(text, "configuration.root_module").IsObject()
	priorResources := document.PriorState.Values.RootModule.listResources()
	plan.configuredResources = map[string]*resourceConfiguration{}
	document.Configuration.RootModule.indexResources("", plan.configuredResources)
	plan.collectUnplanned(priorResources)
	if err := plan.computeDigest(text); err != nil {
		return nil, err
	}
	if err := plan.checkConsistency(); err != nil && !isFromSavedPlan {
		return nil, fmt.Errorf("%w, so the plan may be filtered or edited; %s", err, advice)
	}
	return plan, nil
}

func (m *moduleConfiguration) indexResources(prefix string, index map[string]*resourceConfiguration) {
	for _, resource := range m.Resources {
		index[prefix+resource.Address] = &resource
	}
	for name, call := range m.ModuleCalls {
		call.Module.indexResources(prefix+"module."+name+".", index)
	}
}

// mayRunProvisioner reports whether applying the change can run commands. Only a saved plan shows those of a removed block.
func (p *Plan) mayRunProvisioner(r *resourceChange) bool {
	if configured := p.findConfiguration(r.Address); configured != nil {
		return len(configured.Provisioners) > 0
	}
	return p.document.Configuration.RootModule.hasProvisioner(r.Type, r.Name) || p.hasSourceWith("removed", "provisioner", r.Type, r.Name)
}

// hasProvisioner reports whether a resource of this type and name, in this module or below, runs commands.
func (m *moduleConfiguration) hasProvisioner(resourceType, name string) bool {
	for _, resource := range m.Resources {
		if len(resource.Provisioners) > 0 && resource.Type == resourceType && resource.Name == name {
			return true
		}
	}
	for _, call := range m.ModuleCalls {
		if call.Module.hasProvisioner(resourceType, name) {
			return true
		}
	}
	return false
}
