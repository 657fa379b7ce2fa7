package genesis

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxTeamPatterns bounds the comparisons that one resolution causes for each name that its change affects.
const MaxTeamPatterns = 256

// FindTeam returns the team of reviewers with the given name, or nil.
func (l *Log) FindTeam(name string) *pb.ReviewerTeam {
	for _, team := range l.Configuration.GetReviewerTeams() {
		if team.GetName() == name {
			return team
		}
	}
	return nil
}

// FindReviewerByKey returns the reviewer with the given public key as a client without roles, or nil.
func (l *Log) FindReviewerByKey(publicKey []byte) *Client { return l.reviewersByKey[string(publicKey)] }

// IsReviewer reports whether c is a result of FindReviewerByKey other than nil.
func (c *Client) IsReviewer() bool { return c != nil && len(c.Teams) > 0 }

// ReviewsResource reports whether resource is in the scope of one of the reviewer's teams.
func (c *Client) ReviewsResource(resource string) bool {
	return slices.ContainsFunc(c.Teams, func(team *pb.ReviewerTeam) bool { return IsInTeamScope(team, resource) }) && !MayLeavePrefix(resource)
}

// These match the separators and the dots of a path, also percent-encoded any number of times.
const separatorPattern, dotPattern = `[/\\]|%(25)*(2[fF]|5[cC])`, `\.|%(25)*2[eE]`

var parentSegmentPattern = regexp.MustCompile(`(^|` + separatorPattern + `)(` + dotPattern + `){2}($|[;?#]|` + separatorPattern + `)`)

// MayLeavePrefix reports whether an executor could find the path segment ".." in name: after percent-decoding,
// with a backslash as a separator, or before a path parameter, a query or a fragment.
func MayLeavePrefix(name string) bool { return parentSegmentPattern.MatchString(name) }

// IsInTeamScope reports whether a pattern of team selects resource, and every name that a wildcard in resource stands for.
// No scope has a name with the segment "..", by which a path can leave its prefix.
func IsInTeamScope(team *pb.ReviewerTeam, resource string) bool {
	return slices.ContainsFunc(team.GetResources(), func(pattern string) bool { return MatchResource(pattern, resource) }) &&
		!strings.Contains("/"+resource+"/", "/../")
}

// CheckTeamScope returns an error unless the scope of team has the change's resource and every other name that the change affects.
func CheckTeamScope(team *pb.ReviewerTeam, change *pb.Change) error {
	if !IsInTeamScope(team, change.GetResource()) {
		return fmt.Errorf("resource %q is outside the scope of team %q", change.GetResource(), team.GetName())
	}
	for _, name := range ListAffectedNames(change) {
		if name = strings.TrimPrefix(name, GrantPrefix); !IsInTeamScope(team, name) {
			return fmt.Errorf("the change also affects %q, which is outside the scope of team %q", name, team.GetName())
		}
	}
	return nil
}

// CheckKubernetesScope is CheckTeamScope for the names in kubernetes.affects. From version 5 on, the ledger requires both.
// A destroyed name, such as that of a namespace, is also in a scope that has everything below it.
func CheckKubernetesScope(team *pb.ReviewerTeam, change *pb.Change) error {
	for _, affected := range ListKubernetesNames(change) {
		name, isDestroyed := strings.CutPrefix(affected, DeletionPrefix)
		if MayLeavePrefix(name) || !IsInTeamScope(team, name) && (!isDestroyed || !IsInTeamScope(team, name+"/*")) {
			return fmt.Errorf("the change also affects %q, which is outside the scope of team %q", name, team.GetName())
		}
	}
	return nil
}

// CheckReviewers returns an error unless the team that resolution names may give it, and each of reviewerNames may sign it.
// It returns nil if resolution names no team.
func (l *Log) CheckReviewers(resolution *pb.Resolution, reviewerNames ...string) error {
	if resolution.GetTeam() == "" {
		return nil
	}
	team, proposal := l.FindTeam(resolution.GetTeam()), resolution.GetProposal()
	if team == nil {
		return fmt.Errorf("team %.*q is not registered", MaxNameLength, resolution.GetTeam())
	}
	if err := CheckTeamScope(team, proposal.GetChange()); err != nil {
		return fmt.Errorf("escalation %d: %w", resolution.GetEscalationIndex(), err)
	}
	isProposer := func(identity string) bool {
		return identity == proposal.GetClient() || identity == proposal.GetCaller()
	}
	for _, name := range reviewerNames {
		index := slices.IndexFunc(team.GetReviewers(), func(reviewer *pb.Reviewer) bool { return reviewer.GetName() == name })
		if index < 0 {
			return fmt.Errorf("signer %.*q is not a reviewer of team %q", MaxNameLength, name, team.GetName())
		}
		if resolution.GetApproved() && (isProposer(name) || slices.ContainsFunc(team.GetReviewers()[index].GetIdentities(), isProposer)) {
			return fmt.Errorf("reviewer %q proposed the change of escalation %d, and cannot approve it", name, resolution.GetEscalationIndex())
		}
	}
	return nil
}

func (l *Log) verifyTeamResolution(action *pb.Action, requiredCount int, signatures []*pb.OperatorSignature) error {
	var names []string
	for _, signature := range signatures {
		names = append(names, signature.GetOperator())
	}
	if err := l.CheckReviewers(action.GetResolution(), names...); err != nil {
		return err
	}
	keys := map[string]*signing.PublicKey{}
	for _, reviewer := range l.FindTeam(action.GetResolution().GetTeam()).GetReviewers() {
		keys[reviewer.GetName()] = l.FindReviewerByKey(reviewer.GetPublicKey()).Key
	}
	return l.verifySignatures("authorized reviewer", keys, requiredCount, signing.BuildActionMessage(l.ID, action), signatures)
}

func (l *Log) addTeams(registry keyRegistry, teams []*pb.ReviewerTeam) error {
	l.reviewersByKey = map[string]*Client{}
	isListed := map[string]bool{}
	for _, team := range teams {
		if err := validateName("team", team.GetName()); err != nil {
			return err
		}
		if isListed[team.GetName()] {
			return fmt.Errorf("team %q is listed twice", team.GetName())
		}
		isListed[team.GetName()] = true
		if err := l.addTeam(registry, team); err != nil {
			return fmt.Errorf("team %q: %w", team.GetName(), err)
		}
	}
	return nil
}

func (l *Log) addTeam(registry keyRegistry, team *pb.ReviewerTeam) error {
	if count, threshold := len(team.GetReviewers()), team.GetThreshold(); count > MaxOperators || threshold == 0 || uint64(threshold) > uint64(count) {
		return fmt.Errorf("threshold is %d of %d, expected 1 to n of at most %d reviewers", threshold, count, MaxOperators)
	}
	if count := len(team.GetResources()); count == 0 || count > MaxTeamPatterns {
		return fmt.Errorf("resources has %d patterns, expected 1 to %d", count, MaxTeamPatterns)
	}
	for _, pattern := range team.GetResources() {
		if err := validateTeamPattern(pattern); err != nil {
			return err
		}
	}
	for _, source := range team.GetReviewers() {
		reviewer := l.FindReviewerByKey(source.GetPublicKey())
		if reviewer == nil || reviewer.Name != source.GetName() || slices.Contains(reviewer.Teams, team) { // The registry refuses the last two cases.
			key, err := registry.registerKey("reviewer", source.GetName(), source.GetPublicKey())
			if err != nil {
				return err
			}
			reviewer = &Client{Name: source.GetName(), Key: key}
			l.reviewersByKey[string(key.Bytes)] = reviewer
		}
		reviewer.Teams = append(reviewer.Teams, team)
		for _, identity := range source.GetIdentities() {
			if identity == "" || strings.TrimSpace(identity) != identity || strings.HasSuffix(identity, "*") {
				return fmt.Errorf("reviewer %q has identity %q, expected the exact name of a client or a caller", source.GetName(), identity)
			}
		}
	}
	return nil
}

// validateTeamPattern refuses a prefix that ends inside a name: "bucket/pay*" would also select another team's "bucket/payroll".
func validateTeamPattern(pattern string) error {
	if err := validateResourcePattern(pattern); err != nil {
		return err
	}
	if strings.Contains(pattern, "?") {
		return fmt.Errorf(`resource pattern %q contains "?", which is a wildcard in the names that a change affects`, pattern)
	}
	separators := "/:"
	if strings.HasPrefix(pattern, "terraform/") {
		separators += ".["
	}
	if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix && prefix != "" && strings.TrimRight(prefix, separators) == prefix {
		return fmt.Errorf(`resource pattern %q ends inside a name, expected one of the characters %q before "*"`, pattern, separators)
	}
	return nil
}
