package voting

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// spareCheckerCount checkers beside the ingress may be faulty or slow before an attempt lacks checks.
	spareCheckerCount = 3
	// If more than one validator in maxLaggingDivisor lags, the cause is load or distance, and wider stages would only add work.
	maxLaggingDivisor = 5
	// Beside judges that take longer than maxQuickJudgeTime, a wait of some rounds for a straggler does not justify further calls.
	// Only the validators of lateMonitor do.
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
	backlogs    lateMonitor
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
	for index := len(batch.Attempts) - 1; index >= 0 && c.judgeTime > maxQuickJudgeTime; index-- {
		if attempt := &batch.Attempts[index]; attempt.Ingress == c.environment.Self {
			c.backlogs.watchAttempt(attempt.ID, c.environment.GetElapsed())
			return
		}
	}
}

func (c *PanelChooser) findStorage(attemptID signing.Digest) (storedBy validatorset.Set, isPending, isAvailable bool) {
	if attempt := c.speculative.FindAttempt(attemptID); attempt != nil {
		return attempt.StoredBy, true, attempt.IsAvailable()
	}
	return validatorset.Set{}, false, false
}

// HandleFinalized updates the validators' health from a finalized block.
func (c *PanelChooser) HandleFinalized(result *ledger.Result) {
	if result.DroppedPanels != nil {
		c.dropped.numbersByKey = result.DroppedPanels
	}
	c.monitor.observeActivity(result.Panels)
	c.monitor.observeAcknowledgers(result.Panels.Acknowledgers, len(c.environment.Log.Validators))
	c.stragglers.observeAcknowledgers(result.Panels.Acknowledgers, len(c.environment.Log.Validators))
	c.backlogs.observeBlock(c.environment.GetElapsed(), len(c.environment.Log.Validators), c.findStorage)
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
		} else {
			forecast.late = c.backlogs.late
			forecast.prompt = healthy.Subtract(c.backlogs.unreliable)
		}
		timely = timely.Intersect(forecast.prompt)
		number, isPinned := c.speculative.FindPinnedPanel(keyID)
		panel := domain.FindPanel(number)
		if !isPinned {
			if panel = domain.FindPanel(c.dropped.numbersByKey[keyID]); panel == nil || forecast.predictStage(panel) > 0 {
				panel = forecast.choosePanel(c.panelDraw)
			}
		}
		if panel != nil {
			stageIndex := forecast.predictStage(panel)
			skipped := forecast.chooseSkipped(panel, stageIndex, c.checkerDraw)
			attempt.Panel, attempt.StageIndex = panel.Number, uint32(stageIndex)
			attempt.SkippedMembers, readers = skipped.Encode(), panel.Stages[stageIndex].Members.Subtract(skipped)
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
