package ledger

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// untracked holds the effects of the last block that neither its checkpoint nor any reader depends on.
//
// Invariant: they are applied before the next block changes anything and before the state is encoded, so it does not
// matter to any result whether Prepare or Execute applies them. Within a block, the ledger applies them early only
// under conditions that are the same at every validator.
type untracked struct {
	// commits and refusals are in log order.
	commits, refusals []untrackedDecision
	// results holds the accepted results of claims, in log order.
	results []untrackedResult
	// variants holds the changes of Ledger.drawsByVariant.
	variants []variantDelta
	// bundles holds the unsealed bundles of rationales that no bucket has yet.
	bundles []*pb.RationaleBundle
}

type untrackedDecision struct {
	proposal *proposal
	entry    *pb.Entry
	encoded  []byte
}

type untrackedResult struct {
	claim       *pb.Claim
	timeMs      int64
	mayBeReplay bool
}

type variantDelta struct {
	proposal *proposal
	delta    int
}

// FinishBlock does the work that the last Execute has left for later, which the next Prepare or Execute otherwise
// does. It has no effect on any result, and may run on any goroutine, concurrently with all other methods.
func (l *Ledger) FinishBlock() {
	l.writerMutex.Lock()
	defer l.writerMutex.Unlock()
	if l.legacy == nil {
		l.applyUntracked()
		l.advanceSnapshot()
	}
}

func (l *Ledger) applyUntracked() {
	l.trackResults()
	l.trackRefusals()
	l.trackCommits(l.frontier.End())
	l.countVariants()
	l.encodeBundles()
}

// trackDecision follows the entry of p.
func (l *Ledger) trackDecision(p *proposal) {
	appended := &l.result.Entries[len(l.result.Entries)-1]
	decision := untrackedDecision{proposal: p, entry: appended.Entry, encoded: appended.Encoded}
	switch outcome := appended.Entry.GetDecision().GetOutcome(); {
	case outcome == pb.Outcome_OUTCOME_COMMITTED:
		l.untracked.commits = append(l.untracked.commits, decision)
	case outcome == pb.Outcome_OUTCOME_REFUSED:
		l.untracked.refusals = append(l.untracked.refusals, decision)
	case p.bypassReason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT && !p.isCanary:
		l.trackUnjudgedEvidence(p, appended.Entry.GetIndex())
	}
}

// getTrackedEndIndex returns the index below which every commit is an authorization.
func (l *Ledger) getTrackedEndIndex() uint64 {
	if commits := l.untracked.commits; len(commits) > 0 {
		return commits[0].entry.GetIndex()
	}
	return l.frontier.End()
}

// trackCommits makes the commits below endIndex authorizations.
func (l *Ledger) trackCommits(endIndex uint64) {
	commits, count := l.untracked.commits, 0
	for ; count < len(commits) && commits[count].entry.GetIndex() < endIndex; count++ {
		p, entry := commits[count].proposal, commits[count].entry
		f := footprint{entryIndex: entry.GetIndex(), changeKey: conflictKey(p.changeID[:])}
		l.addFootprint(f, entry, p.configuration.Parameters, p.writesParts)
		l.recordCutoff(entry.GetIndex(), p.configuration.Log)
		l.trackCommit(entry, p.configuration.Log)
	}
	if count > 0 {
		l.untracked.commits = slices.Delete(commits, 0, count)
	}
}

func (l *Ledger) trackRefusals() {
	if refusals := l.untracked.refusals; len(refusals) > 0 {
		for _, refusal := range refusals {
			l.trackRefusal(refusal.proposal, refusal.encoded)
		}
		l.untracked.refusals = slices.Delete(refusals, 0, len(refusals))
	}
}

// trackResults must precede the answer to any other claim.
func (l *Ledger) trackResults() {
	if results := l.untracked.results; len(results) > 0 {
		for _, result := range results {
			l.trackResult(result.claim, result.timeMs, result.mayBeReplay)
		}
		l.untracked.results = slices.Delete(results, 0, len(results))
	}
}

// countVariants must precede each read of l.drawsByVariant.
func (l *Ledger) countVariants() {
	if changes := l.untracked.variants; len(changes) > 0 {
		for _, change := range changes {
			for _, key := range change.proposal.variantKeys {
				if l.drawsByVariant[key] += change.delta; l.drawsByVariant[key] == 0 {
					delete(l.drawsByVariant, key)
				}
			}
		}
		l.untracked.variants = slices.Delete(changes, 0, len(changes))
	}
}

// encodeBundles must precede each removal of sealed bundles.
func (l *Ledger) encodeBundles() {
	if bundles := l.untracked.bundles; len(bundles) > 0 {
		for _, durable := range bundles {
			l.archive.rationales.appendToBucket(durable)
		}
		l.untracked.bundles = slices.Delete(bundles, 0, len(bundles))
	}
}
