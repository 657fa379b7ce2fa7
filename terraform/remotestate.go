package terraform

import "strings"

// The data source terraform_remote_state returns sensitive outputs without their marks, and no plan shows which those are.
// Each of its outputs therefore counts as an unmarked copy, unless publicOutput lists it.

const remoteStateType = "terraform_remote_state"

// addRemoteOutputs adds the outputs of each remote state to the result of listUnmarkedCopies.
func (p *planMapper) addRemoteOutputs(origins map[string]string) {
	for _, r := range p.listResourceValues() {
		if r.Type != remoteStateType {
			continue
		}
		address := instanceKey().ReplaceAllString(r.Address, "")
		origin := address + ".outputs"
		outputs, _ := r.Values["outputs"].(attributes)
		for name := range outputs {
			if !p.isPublicOrigin(origin) && !p.isPublicOrigin(origin+"."+name) {
				origins[address], origins[origin] = origin, origin
			}
		}
	}
}

// findRemoteOutput returns the address of the remote output that r reads, that of all outputs if r selects none by name, or "" for any other attribute.
func (r sourceReference) findRemoteOutput() string {
	switch {
	case !strings.Contains("."+r.target, ".data."+remoteStateType+"."), r.attribute != "outputs":
		return ""
	case r.elementAttribute == "outputs": // After an instance key, elementAttribute is no output's name.
		return r.target + ".outputs"
	}
	return strings.TrimSuffix(r.target+".outputs."+r.elementAttribute, ".")
}
