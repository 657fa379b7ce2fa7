package genesis

import (
	"fmt"
	"slices"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// SourceSeparators divide the sources in a votes file.
const SourceSeparators = ",;|"

// CheckNewValidators returns an error if validators bring in a lineage or a source that would hide a fault domain:
// a second spelling of a name, or several sources in one name. The names of the previous validators need not pass.
func CheckNewValidators(validators, previous []*pb.Validator) error {
	lineages, sources := listFaultDomains(validators)
	previousLineages, previousSources := listFaultDomains(previous)
	for _, name := range sources {
		if (strings.ContainsAny(name, SourceSeparators) || strings.TrimSpace(name) != name) && !slices.Contains(previousSources, name) {
			return fmt.Errorf("source %q has one of the characters %q, or a space at an end; repeat --source for each source", name, SourceSeparators)
		}
	}
	if err := checkSpellings("lineage", lineages, previousLineages); err != nil {
		return err
	}
	return checkSpellings("source", sources, previousSources)
}

func listFaultDomains(validators []*pb.Validator) (lineages, sources []string) {
	for _, validator := range validators {
		lineages, sources = append(lineages, validator.GetLineage()), append(sources, validator.GetSources()...)
	}
	return lineages, sources
}

func checkSpellings(kind string, names, previous []string) error {
	for _, name := range names {
		index := slices.IndexFunc(names, func(other string) bool { return other != name && strings.EqualFold(other, name) })
		if index >= 0 && !slices.Contains(previous, name) {
			return fmt.Errorf("%s %q differs only in case from %q, which would split one fault domain into two; use one spelling", kind, name, names[index])
		}
	}
	return nil
}
