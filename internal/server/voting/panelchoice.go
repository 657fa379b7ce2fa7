package voting

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// spareCheckerCount checkers beside the ingress may be faulty or slow before an attempt lacks checks.
	spareCheckerCount = 3
	// If more than one validator in maxLaggingDivisor lags, the cause is load or distance, and wider stages would only add work.
	maxLaggingDivisor = 5
	// bestPanelWeight is the factor by which a panel with the fewest readers is drawn more often than one with a further stage.
	bestPanelWeight = 4
	// Beside judges that take longer than maxQuickJudgeTime, a wait of some rounds for a straggler does not justify further calls.
	maxQuickJudgeTime = 250 * time.Millisecond
)

// DroppedPanels passes ledger.Result.DroppedPanels to the next epoch's replica. A retry gets the same panel, whose judges resume their calls.
// The zero value is ready.
type DroppedPanels struct{ numbersByKey map[signing.Digest]uint32 }

// PanelChooser chooses the panels and the checkers of the attempts for which this validator is the ingress.
type PanelChooser struct {
	environment *environment.Environment
	speculative *execution.SpeculativeLedger
	evidence    *evidence.Service
	dropped     *DroppedPanels
	monitor     panelMonitor
	stragglers  stragglerMonitor
	// judgeTime is the argument of SetJudgeTime.
	judgeTime time.Duration
	// random cannot be predicted by a client or a peer.
	random *rand.Rand
	// The attempts of one batch of pushes share these draws. The same validators then get all its bundles,
	// and verify their signatures together.
	panelDraw, checkerDraw uint32
}

// NewPanelChooser returns a PanelChooser that suspects no validator. dropped may be nil.
func NewPanelChooser(environment *environment.Environment, speculative *execution.SpeculativeLedger, service *evidence.Service, dropped *DroppedPanels) *PanelChooser {
	// Peers learn the nonce, but not its signature.
	seed := signing.Hash("panel-seed", environment.Signer.Sign(signing.Hash("panel-seed", environment.Nonce[:])))
	return &PanelChooser{environment: environment, speculative: speculative, evidence: service, dropped: cmp.Or(dropped, &DroppedPanels{}), random: rand.New(rand.NewChaCha8(seed))}
}

// HandleProposed notes whose ballots a block lacks. It needs no signatures, because a leader may omit any ballot anyway.
func (c *PanelChooser) HandleProposed(batch *ledger.Batch) {
	committee, authors := c.environment.Log.Committee, validatorset.Set{}
	for index := range batch.Ballots {
		if author := batch.Ballots[index].Ballot.GetValidator(); author < uint32(committee.GetSize()) {
			authors.Add(int(author))
		}
	}
	c.monitor.observeAuthors(authors, committee)
	c.stragglers.observeAuthors(authors, committee)
}

// HandleFinalized updates the validators' health from a finalized block.
func (c *PanelChooser) HandleFinalized(result *ledger.Result) {
	if result.DroppedPanels != nil {
		c.dropped.numbersByKey = result.DroppedPanels
	}
	c.monitor.observeActivity(result.Panels)
	c.monitor.observeAcknowledgers(result.Panels.Acknowledgers, len(c.environment.Log.Validators))
	c.stragglers.observeAcknowledgers(result.Panels.Acknowledgers, len(c.environment.Log.Validators))
}

// SetJudgeTime records the duration of a call that the slower judges of the committee report.
func (c *PanelChooser) SetJudgeTime(judgeTime time.Duration) { c.judgeTime = judgeTime }

// GetLagging returns the validators whose ballots or acknowledgements keep arriving after those of the others.
func (c *PanelChooser) GetLagging() validatorset.Set {
	return c.monitor.lagging.Union(c.stragglers.stragglers)
}

// AssignPanel sets the panel and the first stage of an attempt with the idempotency key keyID.
func (c *PanelChooser) AssignPanel(attempt *pb.Attempt, keyID signing.Digest) evidence.Recipients {
	if !c.evidence.HasOpenBatch() {
		c.panelDraw, c.checkerDraw = c.random.Uint32(), c.random.Uint32()
	}
	log := c.speculative.GetGovernance().Log
	healthy := c.speculative.GetResponsive().Subtract(c.speculative.GetUnusable()).Subtract(c.monitor.suspects)
	timely, readers := healthy.Subtract(c.monitor.lagging).Subtract(c.monitor.stalled), validatorset.NewRange(len(log.Validators))
	if domain := log.FindDomainByPolicy(attempt.GetPolicyDigest()); domain != nil && domain.Rule != nil && log.Sequence == attempt.GetConfigurationSequence() {
		for _, stage := range domain.Rule.ListZoneStages() {
			// Neither load nor distance silences every validator of a zone.
			if zone := readers.Subtract(stage.Members).Subtract(log.Quarantined); zone.Subtract(c.monitor.silent).IsEmpty() {
				healthy = healthy.Subtract(zone)
			}
		}
		forecast := panelForecast{rule: domain.Rule, healthy: healthy, timely: timely, waivedLineage: c.speculative.GetWaivedLineage(domain)}
		if healthy.Subtract(timely).Count()*maxLaggingDivisor > len(log.Validators) {
			forecast.timely = healthy
		}
		if c.judgeTime <= maxQuickJudgeTime {
			forecast.prompt = forecast.timely.Subtract(c.stragglers.stragglers)
			timely = timely.Intersect(forecast.prompt)
		}
		number, isPinned := c.speculative.FindPinnedPanel(keyID)
		panel := domain.FindPanel(number)
		if !isPinned {
			if panel = domain.FindPanel(c.dropped.numbersByKey[keyID]); panel == nil || forecast.predictStage(panel) > 0 {
				panel = forecast.choosePanel(c.panelDraw)
			}
		}
		if panel != nil {
			stageIndex := forecast.predictStage(panel)
			attempt.Panel, attempt.StageIndex, readers = panel.Number, uint32(stageIndex), panel.Stages[stageIndex].Members
		}
	}
	candidates := readers.Subtract(validatorset.New(c.environment.Self))
	return evidence.Recipients{Readers: readers, Timely: timely, Checkers: ChooseCheckers(log, c.checkerDraw, candidates.Intersect(timely), candidates.Intersect(healthy), candidates)}
}

// ChooseCheckers takes the checkers from each of the candidate sets in turn. They are consecutive in the leader order,
// which alternates lineages.
func ChooseCheckers(log *genesis.Log, draw uint32, candidateSets ...validatorset.Set) (checkers validatorset.Set) {
	first := int(draw % uint32(len(log.Leaders)))
	for _, candidates := range candidateSets {
		for offset := 0; offset < len(log.Leaders) && checkers.Count() < log.ByzantineCount+spareCheckerCount; offset++ {
			if validator := log.Leaders[(first+offset)%len(log.Leaders)]; candidates.Contains(validator) {
				checkers.Add(validator)
			}
		}
	}
	return checkers
}

// panelForecast predicts how the panels of a rule would fare on a valid proposal.
type panelForecast struct {
	rule *policy.Rule
	// healthy holds the validators that are expected to endorse, and timely those of them that do not lag.
	healthy, timely validatorset.Set
	// prompt holds the timely validators that are no stragglers. It is empty if the judges are too slow for that to matter.
	prompt        validatorset.Set
	waivedLineage string
}

// hasPromptReserve reports whether the prompt members of panel commit despite the judges' usual errors:
// three quarters of its slack, or an average member of each lineage that has a straggler.
func (f panelForecast) hasPromptReserve(panel *policy.Panel) bool {
	if f.rule.SumWeight(panel.Members.Intersect(f.prompt)) < panel.Threshold+(panel.Weight-panel.Threshold)*3/4 {
		return false
	}
	for index, lineage := range panel.Lineages {
		members := lineage.Members.Intersect(f.prompt)
		if members == lineage.Members || f.rule.Lineages[index].Name == f.waivedLineage {
			continue
		}
		weight := f.rule.SumWeight(members)
		if weight-weight/uint64(max(members.Count(), 1)) < f.rule.GetMinimum(index) {
			return false
		}
	}
	return true
}

// predictStage returns the index of the panel's first stage that the timely validators can commit with a reserve
// for the judges' errors: a quarter of the panel's slack, and half of it together with the lagging ones.
// If there is none, it returns the last.
func (f panelForecast) predictStage(panel *policy.Panel) int {
	slack := panel.Weight - panel.Threshold
	for index, stage := range panel.Stages {
		if f.rule.SumWeight(stage.Members.Intersect(f.healthy)) >= stage.Threshold+slack/2 &&
			f.rule.SumWeight(stage.Members.Intersect(f.timely)) >= stage.Threshold+slack/4 && f.rule.MeetsStage(stage, f.timely, f.waivedLineage) {
			// Stragglers add at most one step, and never ask all validators, because further reads would make more of them.
			if index > 0 || len(panel.Stages) <= 2 || f.prompt.IsEmpty() || f.hasPromptReserve(panel) {
				return index
			}
		}
	}
	return len(panel.Stages) - 1
}

// choosePanel draws one of the panels that need at most one widening step more than the best, and not all validators.
// Taking only the best would give a few validators every proposal. It returns nil if the rule has no panels.
func (f panelForecast) choosePanel(draw uint32) *policy.Panel {
	if len(f.rule.Panels) == 0 {
		return nil
	}
	stageIndexes, candidates := make([]int, 0, policy.MaxPanels), make([]*policy.Panel, 0, bestPanelWeight*policy.MaxPanels)
	for _, panel := range f.rule.Panels {
		stageIndexes = append(stageIndexes, f.predictStage(panel))
	}
	lowest := slices.Min(stageIndexes)
	for index, panel := range f.rule.Panels {
		if stageIndexes[index] == lowest {
			for range bestPanelWeight {
				candidates = append(candidates, panel)
			}
		} else if stageIndexes[index] <= min(lowest+1, len(panel.Stages)-2) {
			candidates = append(candidates, panel)
		}
	}
	if lowest == len(f.rule.Panels[0].Stages)-1 && !f.rule.MeetsCommitCondition(f.healthy, nil, f.waivedLineage) && f.rule.CanDecide(f.healthy, f.waivedLineage) {
		// Only some panels can commit at all.
		candidates = slices.DeleteFunc(candidates, func(panel *policy.Panel) bool { return !f.rule.MeetsCommitCondition(f.healthy, panel, f.waivedLineage) })
	}
	return candidates[draw%uint32(len(candidates))]
}
