// Package terraform maps the output of `terraform show -json` and `tofu show -json` to changes of the shipped
// domains. Whatever it cannot express becomes a change with ActionUnmapped, which no shipped policy commits.
// docs/terraform.md lists the mapping.
package terraform

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const maxPlanBytes = 512 << 20

// supportedFormatVersion matches the versions from 0.1 to below 2.0.
var supportedFormatVersion = regexp.MustCompile(`^(0\.[1-9][0-9]*|1\.[0-9]+)$`)

// Plan is a parsed plan. It holds secrets in clear text.
type Plan struct {
	document   planDocument
	rootModule moduleConfiguration
	// inputsDigest covers the configuration and the variables, on which provisioners and unknown values depend.
	inputsDigest [sha256.Size]byte
}

type planDocument struct {
	FormatVersion string `json:"format_version"`
	// Timestamp is zero before Terraform 1.5.
	Timestamp         time.Time        `json:"timestamp"`
	Errored           bool             `json:"errored"`
	PlannedValues     *struct{}        `json:"planned_values"`
	ResourceChanges   []resourceChange `json:"resource_changes"`
	DeferredChanges   []struct{}       `json:"deferred_changes"`
	ActionInvocations []struct{}       `json:"action_invocations"`
	Configuration     jsontext.Value   `json:"configuration"`
	Variables         any              `json:"variables"`
}

type resourceChange struct {
	Address      string `json:"address"`
	Mode         string `json:"mode"`
	Type         string `json:"type"`
	Name         string `json:"name"`
	ProviderName string `json:"provider_name"`
	Change       struct {
		Actions         []string `json:"actions"`
		Before          any      `json:"before"`
		After           any      `json:"after"`
		AfterUnknown    any      `json:"after_unknown"`
		BeforeSensitive any      `json:"before_sensitive"`
		AfterSensitive  any      `json:"after_sensitive"`
	} `json:"change"`
}

type moduleConfiguration struct {
	Resources []struct {
		Type         string     `json:"type"`
		Name         string     `json:"name"`
		Provisioners []struct{} `json:"provisioners"`
	} `json:"resources"`
	ModuleCalls map[string]struct {
		Module *moduleConfiguration `json:"module"`
	} `json:"module_calls"`
}

// ReadPlanFile is ParsePlan for a file.
func ReadPlanFile(path string) (*Plan, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read plan: %w", err)
	}
	defer file.Close()
	plan, err := ParsePlan(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

// ParsePlan reads a plan in UTF-8 or UTF-16. It refuses a state, a failed plan and every other JSON document,
// each of which would otherwise look like a plan without changes. Its errors quote no attribute value.
func ParsePlan(source io.Reader) (*Plan, error) {
	const advice = "expected the output of 'terraform show -json PLANFILE'"
	var document planDocument
	limited := &io.LimitedReader{R: textfile.NewReader(source), N: maxPlanBytes}
	err := json.UnmarshalRead(limited, &document)
	if limited.N == 0 {
		return nil, fmt.Errorf("plan exceeds the limit of %d bytes", maxPlanBytes)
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
	case !supportedFormatVersion.MatchString(document.FormatVersion):
		return nil, fmt.Errorf("format_version is %.20q, not 0.1 to below 2.0; %s", document.FormatVersion, advice)
	case document.PlannedValues == nil && len(document.ResourceChanges) == 0:
		return nil, fmt.Errorf("document has neither planned_values nor resource_changes, so it may be a state; %s", advice)
	case document.Errored:
		return nil, errors.New("planning failed (errored is true), so the plan is incomplete")
	case len(document.DeferredChanges) > 0:
		return nil, errors.New("plan has deferred_changes, so it is incomplete")
	case len(document.ActionInvocations) > 0:
		return nil, errors.New("plan has action_invocations, which cannot be gated")
	}
	for index, resource := range document.ResourceChanges {
		if resource.Address == "" || len(resource.Change.Actions) == 0 {
			return nil, fmt.Errorf("resource_changes[%d] has no address or no change.actions", index)
		}
	}
	plan := &Plan{document: document}
	if plan.readInputs() != nil {
		return nil, fmt.Errorf("invalid value at \"/configuration\", %s", advice)
	}
	return plan, nil
}

func (p *Plan) readInputs() error {
	if p.document.Configuration != nil {
		configuration := struct {
			RootModule *moduleConfiguration `json:"root_module"`
		}{&p.rootModule}
		if err := errors.Join(p.document.Configuration.Canonicalize(), json.Unmarshal(p.document.Configuration, &configuration)); err != nil {
			return err
		}
	}
	inputs, err := json.Marshal([]any{p.document.Configuration, p.document.Variables}, json.Deterministic(true))
	p.inputsDigest = sha256.Sum256(inputs)
	return err
}

// hasProvisioner reports whether a resource of this type and name, in this module or below, runs commands.
func (m *moduleConfiguration) hasProvisioner(resourceType, name string) bool {
	for _, resource := range m.Resources {
		if len(resource.Provisioners) > 0 && resource.Type == resourceType && resource.Name == name {
			return true
		}
	}
	for _, call := range m.ModuleCalls {
		if call.Module != nil && call.Module.hasProvisioner(resourceType, name) {
			return true
		}
	}
	return false
}
