package governance

import (
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MaxSampleSize is the limit of SampleDraw.size.
const MaxSampleSize = 100_000

// IsObservationOperation reports whether the operation starts or ends an observation, or draws a sample.
func IsObservationOperation(operation *pb.Operation) bool {
	switch operation.GetBody().(type) {
	case *pb.Operation_StartObservation, *pb.Operation_EndObservation, *pb.Operation_DrawSample:
		return true
	default:
		return false
	}
}

func (e *editor) startObservation(domain string) {
	e.ObservedDomains = append(e.ObservedDomains, domain)
	e.Profiles = slices.DeleteFunc(e.Profiles, func(profile *pb.Profile) bool { return profile.GetDomain() == domain })
}

func (e *editor) endObservation(domain string) {
	e.ObservedDomains = slices.DeleteFunc(e.ObservedDomains, func(name string) bool { return name == domain })
}

func (e *editor) checkObserved(domain string) error {
	if !slices.Contains(e.ObservedDomains, domain) {
		return fmt.Errorf("domain %q is not observed", domain)
	}
	return nil
}

// checkSampleDraw changes nothing, because the entry of the operation is its whole effect.
func (e *editor) checkSampleDraw(draw *pb.SampleDraw) error {
	if draw.GetSize() == 0 || draw.GetSize() > MaxSampleSize {
		return fmt.Errorf("sample size is %d, expected 1 to %d", draw.GetSize(), MaxSampleSize)
	}
	return e.checkObserved(draw.GetDomain())
}
