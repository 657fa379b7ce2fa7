package simulated

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ErrorInjection is the content of an error-injection item. The validators that it names, directly or through
// a lineage or source, get the case wrong. All others judge it without random errors.
type ErrorInjection struct {
	Lineages   []string `json:"lineages,omitempty"`
	Sources    []string `json:"sources,omitempty"`
	Validators []string `json:"validators,omitempty"`
}

// BuildItem returns the evidence item that carries the injection. It panics on a name that is not UTF-8.
func (e ErrorInjection) BuildItem() bundle.Item {
	content, err := json.Marshal(e)
	if err != nil {
		panic(fmt.Sprintf("marshal error injection: %v", err))
	}
	return bundle.Item{Name: "error-injection.json", Kind: bundle.KindErrorInjection, Content: content}
}

func (e *ErrorInjection) includesValidator(validator *pb.Validator) bool {
	return slices.Contains(e.Validators, validator.GetName()) ||
		slices.Contains(e.Lineages, validator.GetLineage()) ||
		slices.ContainsFunc(validator.GetSources(), func(source string) bool { return slices.Contains(e.Sources, source) })
}

// readInjection returns the union of the bundle's error-injection items, or nil if there is none.
func readInjection(b *bundle.Bundle) (*ErrorInjection, error) {
	var union *ErrorInjection
	for index, item := range b.Manifest.GetItems() {
		if item.GetKind() != bundle.KindErrorInjection {
			continue
		}
		injection := &ErrorInjection{}
		if err := json.Unmarshal(justification.TrimByteOrderMark(b.Contents[index]), injection, json.RejectUnknownMembers(true)); err != nil {
			return nil, fmt.Errorf("error-injection item %q is malformed: %w", item.GetName(), err)
		}
		if union == nil {
			union = injection
			continue
		}
		union.Lineages = append(union.Lineages, injection.Lineages...)
		union.Sources = append(union.Sources, injection.Sources...)
		union.Validators = append(union.Validators, injection.Validators...)
	}
	return union, nil
}
