package terraform

import (
	"errors"
	"fmt"
	"slices"
)

const savedPlanAdvice = "pass an unencrypted saved plan"

// ErrSavedPlanRequired means that applying the plan can run code that its JSON omits.
var ErrSavedPlanRequired = errors.New(savedPlanAdvice)

// versionWithoutEphemerals matches the versions of Terraform that write the member complete and have no ephemeral resources.
var versionWithoutEphemerals = compileLazily(`^1\.[89]\.`)

var connectionCredential = compileLazily(`[._](password|private_key|certificate)$`)

// metaArguments do not reach the provider.
var metaArguments = newNameSet("count depends_on for_each lifecycle.enabled provider")

// checkOmissions returns an error unless the sources or the JSON show every provisioner and ephemeral resource.
func (p *Plan) checkOmissions() error {
	switch {
	case p.hasDeclarations():
		return nil
	case p.sources != nil:
		return errors.New("a configuration file in the saved plan cannot be parsed")
	case !p.hasRootModule:
		return fmt.Errorf("the JSON lacks configuration.root_module, which shows providers and provisioners: %w", ErrSavedPlanRequired)
	case p.document.Complete != nil && !versionWithoutEphemerals().MatchString(p.document.TerraformVersion):
		return fmt.Errorf("the JSON of Terraform 1.10 or later omits ephemeral resources: %w", ErrSavedPlanRequired)
	}
	for _, resource := range p.document.ResourceChanges {
		if resource.hasEffect() && p.findConfiguration(resource.Address) == nil && !slices.Equal(resource.Change.Actions, []string{"forget"}) {
			return fmt.Errorf("the JSON has no block for %s.%s, and omits the provisioners of a removed block: %w", resource.Type, resource.Name, ErrSavedPlanRequired)
		}
	}
	return nil
}

// checkCode reports a gap for a provisioner. It returns an error if that, or an ephemeral resource, has an argument that is not constant:
// no plan has the value.
func (m *resourceMapper) checkCode() error {
	if m.resource.Mode == "ephemeral" {
		paths, _ := m.plan.findArgumentPaths(m.resource.Address)
		if len(paths.dynamicBlocks) > 0 || slices.ContainsFunc(paths.expressions, func(path string) bool { return !metaArguments[path] }) {
			return errors.New("the ephemeral resource can have an effect, and no plan shows its arguments; make them constants")
		}
	}
	if !m.plan.mayRunProvisioner(m.resource) {
		return nil
	}
	m.addGap("a provisioner runs commands")
	configured := m.plan.findConfiguration(m.resource.Address)
	if configured == nil {
		return errors.New("a removed block can run a provisioner that the plan does not show; keep the resource block, with count = 0")
	}
	for _, provisioner := range configured.Provisioners {
		for _, expression := range provisioner.Expressions {
			if !isConstantExpression(expression) {
				return errors.New("no plan shows the arguments of its provisioner; make them constants")
			}
		}
		if provisioner.Type != "local-exec" {
			if err := m.checkConnection(); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkConnection returns an error unless the sources show that each argument of the resource's connection blocks is constant or a credential.
func (m *resourceMapper) checkConnection() error {
	paths, isDeclared := m.plan.findArgumentPaths(m.resource.Address)
	if !isDeclared {
		return fmt.Errorf("the JSON omits the connection block of its provisioner: %w", ErrSavedPlanRequired)
	}
	for _, path := range slices.Sorted(slices.Values(slices.Concat(paths.expressions, paths.dynamicBlocks))) {
		isInConnection := hasPathPrefix(path, "connection") || hasPathPrefix(path, "provisioner.connection") || hasPathPrefix("provisioner", path)
		if isInConnection && !connectionCredential().MatchString(path) {
			return fmt.Errorf("no plan shows %q, which can select the host of its provisioner; make it a constant in native syntax", path)
		}
	}
	return nil
}
