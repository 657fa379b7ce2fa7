package collection

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ReadPolicies returns, in ascending order of domain, the policies in candidatePaths and the other ones of log, which may be nil.
func ReadPolicies(log *genesis.Log, candidatePaths []string) ([]*justification.Policy, error) {
	policiesByDomain := map[string]*justification.Policy{}
	if log != nil {
		for _, domain := range log.ListDomains() {
			policiesByDomain[domain.Name] = domain.Policy
		}
	}
	for _, path := range candidatePaths {
		source := &pb.Policy{}
		if err := textfile.ReadMessage(path, source); err != nil {
			return nil, err
		}
		candidate, err := justification.CompilePolicy(source)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		policiesByDomain[source.GetDomain()] = candidate
	}
	var policies []*justification.Policy
	for _, domain := range slices.Sorted(maps.Keys(policiesByDomain)) {
		policies = append(policies, policiesByDomain[domain])
	}
	return policies, nil
}

// BuildPolicyHashItem returns the content of an evidence item of the kind policy-hash.
func BuildPolicyHashItem(policies []*justification.Policy) map[string]string {
	digests := map[string]string{}
	for _, policy := range policies {
		digests[policy.Source.GetDomain()] = formatPolicyDigest(policy)
	}
	return digests
}

func formatPolicyDigest(policy *justification.Policy) string {
	return "sha256:" + policy.Digest.String()
}

// ReplaceJudgeVersions returns a copy of validators in which each listed lineage has the given version.
func ReplaceJudgeVersions(validators []*pb.Validator, versions map[string]string) ([]*pb.Validator, error) {
	replaced := slices.Clone(validators)
	for _, lineage := range slices.Sorted(maps.Keys(versions)) {
		if versions[lineage] == "" || !slices.ContainsFunc(validators, func(validator *pb.Validator) bool { return validator.GetLineage() == lineage }) {
			return nil, fmt.Errorf("judge version is %s=%s, expected a lineage of this log and a version", lineage, versions[lineage])
		}
		for index, validator := range validators {
			if validator.GetLineage() == lineage {
				replaced[index] = proto.CloneOf(validator)
				replaced[index].JudgeVersion = versions[lineage]
			}
		}
	}
	return replaced, nil
}
