package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const versionStep = "run the latest of these releases on all validators"

// describeVersions returns "" unless the validators that answer have protocol versions that do not connect.
func (c *Cluster) describeVersions() string {
	groups := map[uint32]validatorset.Set{}
	for _, endpoint := range c.Endpoints {
		version := min(endpoint.ProtocolVersion, signing.BaseVersion) // Later releases run the version of the epoch.
		if index, isMember := c.Log.FindValidatorByName(endpoint.Status.GetValidator()); isMember && version > 0 {
			groups[version] = groups[version].Union(validatorset.New(index))
		}
	}
	if len(groups) < 2 {
		return ""
	}
	var texts []string
	for _, version := range slices.Sorted(maps.Keys(groups)) {
		texts = append(texts, fmt.Sprintf("version %d on %s", version, describeValidators(c.Log, groups[version])))
	}
	return "validators with different protocol versions do not connect: " + strings.Join(texts, "; ")
}

// describeQuorumStep returns the end of the problem that too few validators are ready.
func (c *Cluster) describeQuorumStep() string {
	text := c.describeVersions()
	switch {
	case text == "":
		return "next step: " + quorumStep
	case slices.ContainsFunc(c.Endpoints, func(endpoint Endpoint) bool { return endpoint.Err != nil }):
		return fmt.Sprintf("%s; next step: %s, and start those that are unreachable", text, versionStep)
	}
	return fmt.Sprintf("%s; next step: %s", text, versionStep)
}

func (c *Cluster) listVersionWarnings() []string {
	if text := c.describeVersions(); text != "" {
		return []string{text + "; " + versionStep}
	}
	return nil
}

// replaceUnreadySteps corrects the advice of the domains, which rests on one status and so cannot compare versions.
func (c *Cluster) replaceUnreadySteps() {
	for index := range c.Report.Domains {
		if domain := &c.Report.Domains[index]; domain.NextStep == unreadyStep && c.describeVersions() != "" {
			domain.NextStep = versionStep
		}
	}
}
