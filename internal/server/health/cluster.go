package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/survey"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Source gives the validators' accounts of their state. A *client.Client is one, and authenticates the name in each.
type Source interface {
	GetLatestEpoch() *genesis.Log
	GetEndpoints() []string
	GetStatus(ctx context.Context, endpointIndex int) (*pb.GetStatusResponse, error)
	GetProtocolVersion(endpointIndex int) uint32
	GetReportedGovernance(ctx context.Context) (governance.State, error)
}

// Endpoint holds the status of one validator, or the error of its request.
type Endpoint struct {
	Address string
	Status  *pb.GetStatusResponse
	Err     error
	// ProtocolVersion is 0 if it is unknown.
	ProtocolVersion uint32
}

// Cluster is the health of a log as a client sees it.
type Cluster struct {
	Log        *genesis.Log
	Endpoints  []Endpoint
	ReadyCount int
	// Reference is the status with the median height among the ready validators or, if none is ready, among those that
	// answer. It is nil if none answers.
	Reference *pb.GetStatusResponse
	// Report is that of Reference, except that a domain is active only if it is for most of those validators.
	// If it is nil, Err tells why.
	Report     *Report
	Governance governance.State
	Err        error

	// observedProblems holds the problems that Endpoints do not show.
	observedProblems []string
}

// CollectCluster asks every endpoint for its status, and then reads the configuration. Each step has the given timeout.
func CollectCluster(ctx context.Context, source Source, timeout time.Duration) *Cluster {
	c, askedAt := &Cluster{}, time.Now()
	var addresses []string
	for c.Log != source.GetLatestEpoch() { // A new epoch changes the endpoints.
		c.Log, addresses = source.GetLatestEpoch(), source.GetEndpoints()
		c.Endpoints = collectEndpoints(ctx, source, timeout)
	}
	if !slices.Equal(addresses, source.GetEndpoints()) { // The failures have revealed validators at their former addresses.
		c.Endpoints = collectEndpoints(ctx, source, timeout)
	}
	c.discardAliases()
	c.demoteEarlierEpochs()
	var answers []*pb.GetStatusResponse
	for _, endpoint := range c.Endpoints {
		if endpoint.Err == nil {
			answers = append(answers, endpoint.Status)
		}
	}
	ready := c.listReady()
	if c.ReadyCount = len(ready); len(ready) > 0 {
		answers = ready
	} else if len(answers) == 0 {
		c.Err = fmt.Errorf("all %d endpoints are unreachable", len(c.Endpoints))
		return c
	}
	slices.SortStableFunc(answers, func(a, b *pb.GetStatusResponse) int { return cmp.Compare(a.GetHeight(), b.GetHeight()) })
	c.Reference, c.observedProblems = answers[len(answers)/2], append(c.observedProblems, c.listClockProblems(askedAt)...)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	state, err := source.GetReportedGovernance(ctx)
	if err != nil {
		c.Err = fmt.Errorf("read the configuration in force: %w", err)
		return c
	}
	c.Governance, c.Report = state, Assess(state, c.Reference, answers...)
	c.Report.Domains = selectMedianDomains(state, answers, c.precedesVersion6())
	c.replaceUnreadySteps()
	return c
}

func collectEndpoints(ctx context.Context, source Source, timeout time.Duration) []Endpoint {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	addresses := source.GetEndpoints()
	endpoints := make([]Endpoint, len(addresses))
	for index, result := range survey.CollectResults(ctx, len(addresses), survey.MinGracePeriod, source.GetStatus) {
		endpoints[index] = Endpoint{Address: addresses[index], Status: result.Value, Err: result.Err}
		if result.Err == nil {
			endpoints[index].ProtocolVersion = source.GetProtocolVersion(index)
		}
	}
	return endpoints
}

// discardAliases keeps only the first status of each validator.
func (c *Cluster) discardAliases() {
	addresses := map[string]string{}
	for index, endpoint := range c.Endpoints {
		name := endpoint.Status.GetValidator()
		if first, isAlias := addresses[name]; isAlias {
			c.Endpoints[index] = Endpoint{Address: endpoint.Address, Err: fmt.Errorf("the endpoint leads to %s, as %s does", name, first)}
		} else if endpoint.Err == nil {
			addresses[name] = endpoint.Address
		}
	}
}

// demoteEarlierEpochs marks the validators that run in an epoch that has ended as not ready.
func (c *Cluster) demoteEarlierEpochs() {
	for epoch := uint64(genesis.Epoch); epoch < c.Log.GetEpoch(); epoch++ {
		members := slices.DeleteFunc(c.listReady(), func(status *pb.GetStatusResponse) bool { return status.GetEpoch() != epoch })
		for _, status := range members {
			status.Ready, status.UnreadyCause = false, fmt.Sprintf("it runs in epoch %d, which has ended", epoch)
		}
		if len(members) >= max(c.Log.FindEpoch(epoch).Committee.GetQuorumSize(), c.Log.ByzantineCount+1) {
			c.observedProblems = append(c.observedProblems, fmt.Sprintf("%d validators are a quorum of epoch %d, which has ended, and can certify a second history", len(members), epoch))
		}
	}
}

// selectMedianDomains orders the assessments of each domain as DomainStates does, so a minority cannot make it active or inactive.
func selectMedianDomains(state governance.State, statuses []*pb.GetStatusResponse, precedesVersion6 bool) (domains []Domain) {
	for _, source := range state.Log.ListDomains() {
		assessments := make([]Domain, len(statuses))
		for index, status := range statuses {
			a := newAssessor(state, status, statuses...)
			a.precedesVersion6 = precedesVersion6
			assessments[index] = a.assessDomain(source)
		}
		slices.SortFunc(assessments, func(a, b Domain) int {
			return cmp.Or(slices.Index(DomainStates, a.State)-slices.Index(DomainStates, b.State), cmp.Compare(b.Margin, a.Margin))
		})
		domains = append(domains, assessments[len(assessments)/2])
	}
	return domains
}

// ListProblems returns an empty list only if every domain is known to be able to commit, and no history is known to be unreadable.
func (c *Cluster) ListProblems() []string {
	problems := append([]string{}, slices.Concat(c.observedProblems, c.listSharedStoreProblems())...)
	if reportCount, description := c.describeSecondHistory(); reportCount > c.Log.ByzantineCount {
		problems = append(problems, description)
	}
	// A client's configuration can omit validators, which may then be ready.
	unlistedCount := max(c.Log.Committee.GetSize()-len(c.Endpoints), 0)
	if quorumSize := c.Log.Committee.GetQuorumSize(); c.ReadyCount == 0 {
		problems = append(problems, "no validator is ready; "+c.describeQuorumStep())
	} else if c.ReadyCount+unlistedCount < quorumSize {
		problems = append(problems, fmt.Sprintf("%d validators are reachable and ready, and ordering needs %d; %s",
			c.ReadyCount, quorumSize, c.describeQuorumStep()))
	}
	if c.Report == nil {
		return append(problems, fmt.Sprintf("the state of the domains is unknown: %v", c.Err))
	}
	for _, domain := range c.Report.Domains {
		if domain.State != DomainActive && domain.State != DomainObserved {
			problems = append(problems, fmt.Sprintf("domain %s cannot commit (%s): %s; next step: %s", domain.Name, domain.State, domain.Cause, domain.NextStep))
		}
		if len(domain.unanimousLineages) > 0 {
			problems = append(problems, fmt.Sprintf("domain %s cannot commit if one member of %s stops, because its rejection budget is less than one member; "+
				"next step: sign `declog governance draft --retained-votes` with a larger --max-rejection-share", domain.Name, strings.Join(domain.unanimousLineages, ", ")))
		}
	}
	return append(problems, slices.Concat(c.listPolicyProblems(), c.listArchiveProblems())...)
}

// ListWarnings returns what weakens the guarantees of the commits that do occur.
func (c *Cluster) ListWarnings() []string {
	warnings := append([]string{}, slices.Concat(c.listLossWarnings(), c.listSharedStoreWarnings(),
		c.listVersionWarnings(), c.listZoneWarnings(), c.listJudgeWarnings())...)
	addWarning := func(format string, arguments ...any) { warnings = append(warnings, fmt.Sprintf(format, arguments...)) }
	if reportCount, description := c.describeSecondHistory(); reportCount > 0 && reportCount <= c.Log.ByzantineCount {
		warnings = append(warnings, description)
	}
	outages := c.Reference.GetOutage()
	for _, outage := range outages.GetOutages() {
		advice := ""
		if c.Report != nil && slices.ContainsFunc(c.Report.Domains, func(domain Domain) bool { return domain.sufficientWaiver == outage.GetLineage() }) {
			advice = fmt.Sprintf("; a domain that waits goes on without its veto after `declog governance waive %s`", outage.GetLineage())
		}
		addWarning("lineage %s has an outage (entry %d)%s", outage.GetLineage(), outage.GetEntryIndex(), advice)
	}
	if waiver := outages.GetWaiver(); waiver.GetLineage() != "" {
		addWarning("operators have waived lineage %s until %s", waiver.GetLineage(), formatTime(waiver.GetExpiresAtMs()))
	}
	if c.Report == nil {
		return warnings
	}
	for _, lineage := range c.Report.Lineages {
		if lineage.IsDeviating {
			addWarning("lineage %s endorses harmful cases far more often than its calibration allows", lineage.Name)
		}
	}
	for _, domain := range c.Report.Domains {
		if len(domain.WaivedLineages) > 0 {
			addWarning("domain %s commits without the veto of %s, which is waived", domain.Name, strings.Join(domain.WaivedLineages, ", "))
		}
		if names := strings.Join(domain.ZeroMinimumLineages, ", "); len(domain.ZeroMinimumLineages) == len(c.Report.Lineages) {
			addWarning("domain %s gives no lineage a guaranteed veto: every minimum is 0", domain.Name)
		} else if names != "" {
			addWarning("domain %s gives no guaranteed veto to %s: the minimum is 0", domain.Name, names)
		}
	}
	return warnings
}
