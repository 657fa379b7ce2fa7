package checker

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// governanceState is what the governance entries so far have put in force, beside the configuration.
type governanceState struct {
	// suspensions holds those in force, by domain.
	suspensions      map[string]*Suspension
	resumedAtHeights map[string]uint64
	resolved         map[uint64]bool
	restrictions     restrictions
	waiver           *pb.Waiver
}

// Suspension is a period in which a domain was suspended, in ledger time.
type Suspension struct {
	Domain string `json:"domain"`
	// IsByDrift is set if the drift test suspended the domain.
	IsByDrift bool  `json:"drift"`
	StartMs   int64 `json:"start_ms"`
	// EndMs is 0 if the domain is still suspended.
	EndMs      int64 `json:"end_ms"`
	entryIndex uint64
}

// replayLog checks the governance entries in order, and tells each entry what was in force before it.
func (c *checker) replayLog() {
	state := governanceState{suspensions: map[string]*Suspension{}, resumedAtHeights: map[string]uint64{}, resolved: map[uint64]bool{}}
	for index := range c.log {
		summary := &c.log[index]
		summary.current, summary.resumedAtHeight = c.getLatestConfiguration(), state.resumedAtHeights[summary.domain]
		_, summary.isSuspended = state.suspensions[summary.domain]
		summary.waiver = state.waiver
		if summary.encoded == nil {
			continue
		}
		c.assertTrue(EpochsSeparate, summary.epoch == summary.current.epoch, "entry %d has epoch %d, expected %d", index, summary.epoch, summary.current.epoch)
		if previous := &c.log[max(index-1, 0)]; index > 0 {
			c.assertTrue(OrderedReads, previous.height <= summary.height && previous.ledgerTimeMs <= summary.ledgerTimeMs,
				"entry %d has a lower height or ledger time than entry %d", index, index-1)
		}
		summary.restrictions = state.restrictions
		if len(state.restrictions) > 0 {
			c.checkRestrictions(uint64(index))
		}
		if summary.isGovernance {
			c.applyAction(&state, summary.decodeEntry())
		}
	}
	c.report.EpochCount = int(c.getLatestConfiguration().epoch)
}

func (c *checker) applyAction(state *governanceState, entry *pb.Entry) {
	index, action, current := entry.GetIndex(), entry.GetGovernance().GetAction(), c.getLatestConfiguration()
	requiredCount := max(int(current.source.GetOperators().GetThreshold()), 1)
	switch body := action.GetBody().(type) {
	case *pb.Action_Change:
		c.applyChange(state, entry)
	case *pb.Action_Suspension:
		requiredCount = 1
		if drift := body.Suspension.GetDrift(); drift != nil && drift.GetLevelBits() >= drift.GetLimitBits() && drift.GetCaseCount() > 0 {
			requiredCount = 0
		}
		sequence := body.Suspension.GetSequence()
		c.assertTrue(Governed, sequence == current.reference.GetSequence(), "entry %d suspends a domain of configuration %d, which is not in force", index, sequence)
		suspension := &Suspension{Domain: body.Suspension.GetDomain(), IsByDrift: requiredCount == 0, StartMs: entry.GetLedgerTimeMs(), entryIndex: index}
		state.suspensions[suspension.Domain], c.report.Suspensions = suspension, append(c.report.Suspensions, suspension)
	case *pb.Action_Resolution:
		target := body.Resolution.GetEscalationIndex()
		isOpen := target < index && !state.resolved[target] && c.log[target].outcome == pb.Outcome_OUTCOME_ESCALATED
		c.assertTrue(Governed, isOpen && c.log[target].id == HashProposal(body.Resolution.GetProposal()),
			"entry %d resolves entry %d, which is no open escalation of its proposal", index, target)
		state.resolved[target] = true
	case *pb.Action_Outage:
		requiredCount = 0
		c.assertTrue(Certified, !body.Outage.GetWaived(), "entry %d waives lineage %s without the operators' signatures", index, body.Outage.GetLineage())
	case *pb.Action_Waiver:
		state.waiver = body.Waiver
	case *pb.Action_Restriction, *pb.Action_RestrictionRelease:
		requiredCount = c.applyRestriction(state, entry, requiredCount)
	case *pb.Action_Withdrawal:
		requiredCount = 1
		target := body.Withdrawal.GetEntryIndex()
		c.assertTrue(Governed, target < index && isEqualDigest(c.log[target].id, body.Withdrawal.GetEntryId()), "entry %d withdraws entry %d, which has another ID", index, target)
	case *pb.Action_Label:
		requiredCount = 1
		target := body.Label.GetEntryIndex()
		c.assertTrue(Governed, target < index && isEqualDigest(c.log[target].id, body.Label.GetProposalId()), "entry %d labels entry %d, which decides another proposal", index, target)
	}
	count := current.countSigningOperators(entry.GetGovernance())
	c.assertTrue(Governed, count >= requiredCount, "entry %d has valid signatures of %d operators, expected %d", index, count, requiredCount)
}

func (c *checker) applyChange(state *governanceState, entry *pb.Entry) {
	index, change, current := entry.GetIndex(), entry.GetGovernance().GetAction().GetChange(), c.getLatestConfiguration()
	sequence, expected := uint64(len(c.configurations)), applyOperations(current.source, change.GetOperations())
	c.assertTrue(Governed, change.GetSequence() == sequence, "entry %d installs configuration %d, expected %d", index, change.GetSequence(), sequence)
	c.assertTrue(Governed, proto.Equal(entry.GetGovernance().GetInstalled().GetConfiguration(), expected),
		"entry %d installs another configuration than its operations give", index)
	start := origin{
		logID: current.logID, epoch: current.epoch, firstIndex: index + 1, height: entry.GetHeight(), installedAtMs: entry.GetLedgerTimeMs(),
		reference: &pb.ConfigurationReference{Sequence: sequence, EntryIndex: index, Digest: change.GetConfigurationDigest()},
	}
	for _, operation := range change.GetOperations() {
		if operation.GetSetMembership() != nil || operation.GetSetParameters() != nil ||
			operation.GetFinalizeVersion() != nil {
			start.epoch = current.epoch + 1
		}
		if record := operation.GetResume(); record != nil {
			suspension, isSuspended := state.suspensions[record.GetDomain()]
			if c.assertTrue(SuspensionHolds, isSuspended && suspension.entryIndex == record.GetEntryIndex(), "entry %d lifts a suspension that is not in force", index) {
				suspension.EndMs = entry.GetLedgerTimeMs()
				delete(state.suspensions, record.GetDomain())
				state.resumedAtHeights[record.GetDomain()] = entry.GetHeight()
			}
		}
	}
	next, err := newConfiguration(start, expected)
	c.assertTrue(Governed, err == nil, "entry %d installs an invalid configuration: %v", index, err)
	c.configurations = append(c.configurations, next)
}
