package calibration

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ReplaceProfiles returns a copy of the log's genesis in which each reported domain has its new profile,
// or none if it is uncalibrated. The reports must have been measured with the log's validators and f.
func ReplaceProfiles(log *genesis.Log, reports map[string]*Report, provenance string, validity Validity) (*pb.Genesis, error) {
	calibrated := proto.CloneOf(log.Genesis)
	configuration := calibrated.GetConfiguration()
	configuration.Profiles = slices.DeleteFunc(configuration.Profiles, func(profile *pb.Profile) bool { return reports[profile.GetDomain()] != nil })
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		domain := log.FindDomain(name)
		if domain == nil {
			return nil, fmt.Errorf("domain %q has votes but no policy in genesis", name)
		}
		if !reports[name].IsFeasible {
			continue
		}
		profile, err := reports[name].buildDatedProfile(domain.Policy.Source, provenance, validity, findProfile(log, name))
		if err != nil {
			return nil, err
		}
		configuration.Profiles = append(configuration.Profiles, profile)
	}
	if _, err := genesis.New(calibrated, log.Committee.Verifier); err != nil {
		return nil, err
	}
	return calibrated, nil
}
