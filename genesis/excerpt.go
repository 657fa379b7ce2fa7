package genesis

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// AttachExcerpt adds to a certificate the profile and the parts of l that its entry depends on.
// l is the configuration that the entry names. Call it again after adding evidence.
func (l *Log) AttachExcerpt(certificate *pb.Certificate) {
	decision := certificate.GetEntry().GetDecision()
	certificate.Profile = l.FindProfile(decision.GetProfileDigest())
	if l.Version == nil {
		return
	}
	committed := l.getCommitment()
	excerpt := &pb.ConfigurationExcerpt{Header: committed.header, Approvals: l.Version.GetApprovals()}
	certificate.Configuration = excerpt
	if needsAttestors(certificate) {
		excerpt.Attestors = l.Configuration.GetAttestors()
	}
	if decision == nil {
		excerpt.Team, excerpt.TeamProof = committed.teams.proveRecord(getSigningTeam(certificate))
		return
	}
	proposal := decision.GetSignedProposal().GetProposal()
	excerpt.Client, excerpt.ClientProof = committed.clients.proveRecord(proposal.GetClient())
	excerpt.Route, excerpt.RouteProof = committed.routes.proveRecord(proposal.GetChange().GetAction())
	for _, target := range excerpt.GetRoute().GetTargets() {
		if l.root.FindDomainByPolicy(target.GetPolicyDigest()) == nil {
			excerpt.Policies = append(excerpt.Policies, l.FindDomainByPolicy(target.GetPolicyDigest()).Policy.Source)
		}
	}
}

func needsAttestors(certificate *pb.Certificate) bool {
	entry := certificate.GetEntry()
	return entry.GetDecision() != nil && certificate.GetEvidence() != nil || GetSigningAttestor(entry.GetGovernance().GetAction()) != ""
}

// OpenExcerpt verifies that operators approved the configuration that the certificate's entry names, and that the
// certificate's excerpt and profile are part of it. The result has only those clients, attestors and domains.
func (l *Log) OpenExcerpt(certificate *pb.Certificate) (*Log, error) {
	reference, excerpt := certificate.GetEntry().GetConfiguration(), certificate.GetConfiguration()
	if reference == nil {
		if excerpt != nil {
			return nil, errors.New("certificate has a configuration excerpt, but its entry names no configuration")
		}
		return l.root, nil
	}
	start := l.FindEpoch(certificate.GetEntry().GetEpoch())
	if start == nil {
		return nil, fmt.Errorf("entry is of epoch %d, which no proof has established", certificate.GetEntry().GetEpoch())
	}
	opened, err := start.openExcerpt(certificate)
	if err != nil {
		return nil, fmt.Errorf("excerpt of configuration %d: %w", reference.GetSequence(), err)
	}
	return opened, nil
}

func (l *Log) openExcerpt(certificate *pb.Certificate) (*Log, error) {
	reference, excerpt := certificate.GetEntry().GetConfiguration(), certificate.GetConfiguration()
	header := excerpt.GetHeader()
	operators, err := l.verifyApprovals(excerpt.GetApprovals(), header)
	if err != nil {
		return nil, err
	}
	headerDigest := hashHeader(header)
	if digest := hashConfiguration(headerDigest[:], operators); !bytes.Equal(digest[:], reference.GetDigest()) || header.GetSequence() != reference.GetSequence() {
		return nil, fmt.Errorf("has sequence %d and digest %s, but the entry names digest %.32x", header.GetSequence(), digest, reference.GetDigest())
	}
	configuration, err := l.expandHeader(header, l.Membership, operators)
	if err != nil {
		return nil, err
	}
	if certificate.GetEntry().GetDecision() != nil {
		err = errors.Join(addExcerptClient(configuration, certificate), l.root.addExcerptDomains(configuration, certificate))
	} else if !proto.Equal(excerpt, &pb.ConfigurationExcerpt{Header: header, Approvals: excerpt.GetApprovals(), Attestors: excerpt.GetAttestors(), Team: excerpt.GetTeam(), TeamProof: excerpt.GetTeamProof()}) {
		err = errors.New("has records, but the entry is not a decision")
	}
	if err = errors.Join(err, addExcerptAttestors(configuration, certificate), addExcerptTeam(configuration, certificate)); err != nil {
		return nil, err
	}
	opened, err := l.compileExcerpt(header.GetSequence(), l.Membership, configuration)
	if err == nil {
		opened.excerptApprovals = excerpt.GetApprovals()
	}
	return opened, err
}

func addExcerptClient(configuration *pb.Configuration, certificate *pb.Certificate) error {
	excerpt, header := certificate.GetConfiguration(), certificate.GetConfiguration().GetHeader()
	if err := verifyRecord(excerpt.GetClient(), excerpt.GetClientProof(), header.GetClientCount(), header.GetClientRoot()); err != nil {
		return fmt.Errorf("client: %w", err)
	}
	configuration.Clients = []*pb.Client{excerpt.GetClient()}
	return nil
}

func addExcerptAttestors(configuration *pb.Configuration, certificate *pb.Certificate) error {
	excerpt, header := certificate.GetConfiguration(), certificate.GetConfiguration().GetHeader()
	if !needsAttestors(certificate) {
		if len(excerpt.GetAttestors()) > 0 {
			return errors.New("has attestors, but the certificate has no evidence")
		}
	} else if digest := hashAttestors(excerpt.GetAttestors()); !bytes.Equal(digest[:], header.GetAttestorsDigest()) {
		return fmt.Errorf("attestors have digest %s, expected %x", digest, header.GetAttestorsDigest())
	}
	configuration.Attestors = excerpt.GetAttestors()
	return nil
}

func getSigningTeam(certificate *pb.Certificate) string {
	return certificate.GetEntry().GetGovernance().GetAction().GetResolution().GetTeam()
}

func addExcerptTeam(configuration *pb.Configuration, certificate *pb.Certificate) error {
	excerpt, header := certificate.GetConfiguration(), certificate.GetConfiguration().GetHeader()
	if getSigningTeam(certificate) == "" {
		if excerpt.GetTeam() != nil || excerpt.GetTeamProof() != nil {
			return errors.New("has a team, but the entry names none")
		}
		return nil
	}
	if err := verifyRecord(excerpt.GetTeam(), excerpt.GetTeamProof(), header.GetTeamCount(), header.GetTeamRoot()); err != nil {
		return fmt.Errorf("team: %w", err)
	}
	configuration.ReviewerTeams = []*pb.ReviewerTeam{excerpt.GetTeam()}
	return nil
}

// addExcerptDomains adds every domain that could match the change. An absent route is not proved,
// but leaves the change without a domain, which allows only an escalation.
func (l *Log) addExcerptDomains(configuration *pb.Configuration, certificate *pb.Certificate) error {
	excerpt, header := certificate.GetConfiguration(), certificate.GetConfiguration().GetHeader()
	route, policies := excerpt.GetRoute(), excerpt.GetPolicies()
	if route != nil || excerpt.GetRouteProof() != nil {
		if err := verifyRecord(route, excerpt.GetRouteProof(), header.GetRouteCount(), header.GetRouteRoot()); err != nil {
			return fmt.Errorf("route: %w", err)
		}
		if action := certificate.GetEntry().GetDecision().GetSignedProposal().GetProposal().GetChange().GetAction(); route.GetAction() != action {
			return fmt.Errorf("route is for action %q, expected %.*q", route.GetAction(), MaxNameLength, action)
		}
	}
	for _, target := range route.GetTargets() {
		if domain := l.FindDomainByPolicy(target.GetPolicyDigest()); domain != nil {
			configuration.Policies = append(configuration.Policies, domain.Policy.Source)
			continue
		}
		if len(policies) == 0 {
			return fmt.Errorf("policy %x is missing", target.GetPolicyDigest())
		}
		if digest := signing.HashPolicy(policies[0]); !bytes.Equal(digest[:], target.GetPolicyDigest()) {
			return fmt.Errorf("policy has digest %s, expected %x", digest, target.GetPolicyDigest())
		}
		configuration.Policies, policies = append(configuration.Policies, policies[0]), policies[1:]
	}
	if len(policies) > 0 {
		return fmt.Errorf("%d policies are not in the route", len(policies))
	}
	for index, target := range route.GetTargets() {
		if target.GetObserved() {
			configuration.ObservedDomains = append(configuration.ObservedDomains, configuration.GetPolicies()[index].GetDomain())
		}
	}
	if profile := certificate.GetProfile(); profile != nil {
		digest := signing.HashProfile(profile)
		if !slices.ContainsFunc(route.GetTargets(), func(target *pb.RouteTarget) bool { return bytes.Equal(target.GetProfileDigest(), digest[:]) }) {
			return fmt.Errorf("profile %s is not in the route", digest)
		}
		configuration.Profiles = []*pb.Profile{profile}
	}
	return nil
}
