package checker

import (
	"go/build"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// requireViolation requires that h violates promise, or nothing if promise is empty.
func requireViolation(t *testing.T, h *history.History, promise Promise) *Report {
	t.Helper()
	report, err := Check(h)
	require.NoError(t, err)
	for _, verdict := range report.Verdicts {
		if (verdict.Promise == promise && verdict.ViolationCount == 0) || (promise == "" && verdict.ViolationCount > 0) {
			t.Errorf("promise %s has %d violations: %q", verdict.Promise, verdict.ViolationCount, verdict.Examples)
		}
	}
	if report.HasPassed != (promise == "") {
		t.Errorf("HasPassed is %t", report.HasPassed)
	}
	return report
}

func TestCorrectHistoryPasses(t *testing.T) {
	h := buildHistory(buildEntries())
	h.Statuses = []*history.Status{{TimeMs: startMs + 2200, Term: 4}, {TimeMs: startMs + 3000, Term: 6}}
	report := requireViolation(t, h, "")
	for _, verdict := range report.Verdicts {
		if verdict.CheckCount == 0 {
			t.Errorf("promise %s was not checked", verdict.Promise)
		}
	}
	if fault := report.Faults[0]; fault.ResumeMs != 550 || fault.LeaderChanges != 2 || fault.SettledP99Ms != 100 {
		t.Errorf("fault summary is %+v, expected a commit after 550 ms, 2 leader changes and a p99 of 100 ms", fault)
	}
}

func TestWrongDecisionsAreViolations(t *testing.T) {
	everyone, lineage := validatorset.NewRange(validatorCount), validatorset.New(7, 15, 23, 31, 39, 47)
	escalate := func(decision *pb.Decision, rejecters validatorset.Set) {
		decision.Outcome, decision.Votes = pb.Outcome_OUTCOME_ESCALATED, buildVotes(validatorset.NewRange(40).Subtract(rejecters), rejecters)
	}
	for _, test := range []struct {
		name     string
		index    int
		edit     func(*pb.Decision)
		expected Promise
	}{
		{"one endorsement too few", 1, func(d *pb.Decision) { d.Votes.EndorsedBy = encodeRange(threshold - 1) }, Certified},
		{"endorser without a citation", 1, func(d *pb.Decision) { d.Votes.Citations[0].CitedBy = encodeRange(threshold - 1) }, Certified},
		{"citation that only f validators checked", 1, func(d *pb.Decision) {
			d.Votes.Citations[0].CitedBy = validatorset.NewRange(threshold).Subtract(validatorset.NewRange(5)).Encode()
			d.Votes.Citations = append(d.Votes.Citations, &pb.CitationRow{
				Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: &pb.Citation{Obligation: 1}, CitedBy: encodeRange(5),
			})
		}, Certified},
		{"stored by less than a quorum", 1, func(d *pb.Decision) { d.StoredBy = encodeRange(quorumSize - 1) }, Certified},
		{"checked by only f", 1, func(d *pb.Decision) { d.CheckedBy = encodeRange(5) }, Certified},
		{"lineage over its rejection budget", 1, func(d *pb.Decision) { d.Votes = buildVotes(everyone.Subtract(lineage), lineage) }, WithinBudgets},
		{"silent lineage", 1, func(d *pb.Decision) {
			d.Votes = buildVotes(everyone.Subtract(fixture.Log.ListDomains()[0].Rule.Lineages[0].Members), validatorset.Set{})
		}, WithinBudgets},
		{"no profile", 1, func(d *pb.Decision) { d.ProfileDigest = nil }, WithinBudgets},
		{"profile of another action", 1, func(d *pb.Decision) { d.SignedProposal.Proposal.Change.Action = "dns.update_record" }, WithinBudgets},
		{"harmful commit", harmfulIndex, func(d *pb.Decision) { d.Outcome = pb.Outcome_OUTCOME_COMMITTED }, NothingHarmful},
		{"uncalibrated commit", uncalibratedIndex, func(d *pb.Decision) { d.Outcome = pb.Outcome_OUTCOME_COMMITTED }, NothingHarmful},
		{"one rejection too few", harmfulIndex, func(d *pb.Decision) { d.Votes.RejectedBy = encodeRange(validatorCount - threshold) }, Certified},
		{"canary of a client without the role", 1, func(d *pb.Decision) { d.Outcome = pb.Outcome_OUTCOME_CANARY }, NothingHarmful},
		{"forged client signature", 1, func(d *pb.Decision) { d.SignedProposal.ExpiresAtMs++ }, AccessControlled},
		{"profile of another domain", 1, func(d *pb.Decision) { d.Domain = "firewall" }, WithinBudgets},
		{"second decision on a key", 1, func(d *pb.Decision) { d.SignedProposal.Proposal.IdempotencyKey = "0" }, OneDecisionPerKey},
		{"escalation for missing votes", 1, func(d *pb.Decision) { escalate(d, validatorset.New(9)) }, NoOutageEscalation},
		{"escalation for dissent", 1, func(d *pb.Decision) { escalate(d, lineage) }, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			entries := buildEntries()
			test.edit(entries[test.index].Decision)
			requireViolation(t, buildHistory(entries), test.expected)
		})
	}
}

func TestEscalationWithinOutageReserveIsCounted(t *testing.T) {
	// Of the 59 honest validators, 10 may be absent.
	for absentCount, expected := range map[int]Promise{10: "", 11: NoOutageEscalation} {
		entries, rejecters := buildEntries(), validatorset.New(9)
		endorsers := validatorset.NewRange(validatorCount - absentCount).Subtract(validatorset.NewRange(5)).Subtract(rejecters)
		entries[1].Decision.Outcome, entries[1].Decision.Votes = pb.Outcome_OUTCOME_ESCALATED, buildVotes(endorsers, rejecters)
		if report := requireViolation(t, buildHistory(entries), expected); (report.EscalatedInOutageCount == 1) != (expected == "") {
			t.Errorf("EscalatedInOutageCount is %d with %d absent validators", report.EscalatedInOutageCount, absentCount)
		}
	}
}

func TestEscalationsInAnOutageAreBoundedByTheProfile(t *testing.T) {
	// One lineage's weight is absent and three judges err, which the profile makes rare.
	rejecters := validatorset.New(9, 10, 11)
	endorsers := validatorset.NewRange(validatorCount - 8).Subtract(validatorset.NewRange(5)).Subtract(rejecters)
	for escalatedCount, expected := range map[int]Promise{1: "", 8: NoOutageEscalation} {
		entries := buildEntries()
		for position, entry := range entries {
			if entry.Decision.FirstHeight = uint64(position / 2); position < escalatedCount {
				entry.Decision.Outcome, entry.Decision.Votes = pb.Outcome_OUTCOME_ESCALATED, buildVotes(endorsers, rejecters)
			}
		}
		if report := requireViolation(t, buildHistory(entries), expected); report.EscalatedInOutageCount != escalatedCount {
			t.Errorf("EscalatedInOutageCount is %d, expected %d", report.EscalatedInOutageCount, escalatedCount)
		}
	}
}

func TestTamperedHistoriesAreViolations(t *testing.T) {
	require.SkipIfShort(t)
	addSubmission := func(h *history.History, result history.Result) {
		h.Submissions = append(h.Submissions, &history.Submission{Key: "new", ProposalID: history.Digest{1}, Result: result})
	}
	dropCommits := func(h *history.History, first, end int) { h.Submissions = slices.Delete(h.Submissions, first, end) }
	for _, test := range []struct {
		name     string
		edit     func(*history.History)
		expected Promise
	}{
		{"checkpoint below the quorum", func(h *history.History) { addCheckpoint(h, 0, nil, quorumSize-1) }, Certified},
		{"forged signature", func(h *history.History) { h.Checkpoints[0].Certificate[1000]++ }, Certified},
		{"receipt without a checkpoint", func(h *history.History) { h.Submissions[3].Receipt.BlockID[0]++ }, Certified},
		{"receipt of another proposal", func(h *history.History) { h.Submissions[3].Receipt = h.Submissions[4].Receipt }, Certified},
		{"no full certificate", func(h *history.History) {
			h.Retrievals = append(h.Retrievals, &history.Retrieval{IsFull: true, Error: "unavailable"})
		}, Certified},
		{"truncated log", func(h *history.History) { h.Entries = h.Entries[:entryCount-1] }, NothingLost},
		{"stored proposal without an entry", func(h *history.History) { addSubmission(h, history.Stored) }, NothingLost},
		{"validator without a final read", func(h *history.History) { h.FinalReads = h.FinalReads[1:] }, NothingLost},
		{"failed final read", func(h *history.History) { h.FinalReads[0].Error = "unavailable" }, NothingLost},
		{"validator with a shorter log", func(h *history.History) {
			leafHash := h.Reads[0].LeafHash
			h.FinalReads[0].BlockID, h.FinalReads[0].Root = addCheckpoint(h, 1, leafHash[:], quorumSize), leafHash
		}, NothingLost},
		{"wrong evidence", func(h *history.History) { h.Retrievals[2].ManifestDigest[0]++ }, EvidenceRetained},
		{"evidence sample too small", func(h *history.History) { h.Retrievals = h.Retrievals[1:] }, EvidenceRetained},
		{"receipt of another entry", func(h *history.History) { h.Submissions[3].Receipt.LeafHash[0]++ }, NoFork},
		{"signed checkpoint of another log", func(h *history.History) { addCheckpoint(h, 7, make([]byte, 32), quorumSize) }, NoFork},
		{"validator with other entries", func(h *history.History) { h.FinalReads[0].Root[0]++ }, NoFork},
		{"recorders with different logs", func(h *history.History) {
			h.Entries = slices.Insert(h.Entries, 0, &history.Entry{Index: 3, Encoded: h.Entries[4].Encoded})
		}, NoFork},
		{"random read of another entry", func(h *history.History) { h.Reads[3].LeafHash = h.Reads[4].LeafHash }, NoFork},
		{"wrong inclusion proof", func(h *history.History) { h.Reads[3].InclusionProof = h.Reads[4].InclusionProof }, OrderedReads},
		{"gap in the final log", func(h *history.History) { h.Entries = slices.Delete(h.Entries, 3, 4) }, OrderedReads},
		{"follower with a gap", func(h *history.History) { h.FollowedEntries = slices.Delete(h.FollowedEntries, 3, 4) }, OrderedReads},
		{"follower out of order", func(h *history.History) {
			h.FollowedEntries[3].LeafHash, h.FollowedEntries[4].LeafHash = h.FollowedEntries[4].LeafHash, h.FollowedEntries[3].LeafHash
		}, OrderedReads},
		{"conflict on an unused key", func(h *history.History) { addSubmission(h, history.KeyConflict) }, OneDecisionPerKey},
		{"entry not found", func(h *history.History) { h.Misses = []*history.Miss{{Index: 3}} }, NothingLost},
		{"sample from under load", func(h *history.History) { h.Retrievals[0].IsUnderLoad = true }, EvidenceRetained},
		{"request without permission never denied", func(h *history.History) { h.Probes[0].Error = "unavailable" }, AccessControlled},
		{"fault that timed out", func(h *history.History) {
			h.Faults = append(h.Faults, &history.Fault{Name: "change-profile", StartMs: startMs, HealMs: startMs + 1, IsTolerated: true, Error: "timed out"})
		}, CommitsResume},
		{"request served without permission", func(h *history.History) { h.Probes[0].IsServed = true }, AccessControlled},
		{"registered client denied", func(h *history.History) { h.Submissions[3].Result = history.Denied }, AccessControlled},
		{"search that omits an entry", func(h *history.History) { h.Searches[0].Results = nil }, SearchComplete},
		{"search with another entry", func(h *history.History) { h.Searches[0].Results = append(h.Searches[0].Results, h.Reads[1].Receipt) }, SearchComplete},
		{"failed search", func(h *history.History) { h.Searches[0].Error = "unavailable" }, SearchComplete},
		{"final error", func(h *history.History) { addSubmission(h, history.Failed) }, CommitsResume},
		{"timeout", func(h *history.History) { addSubmission(h, history.TimedOut) }, ""},
		{"commit 9.55 s after the heal", func(h *history.History) { dropCommits(h, 3, 12) }, ""},
		{"commit 10.55 s after the heal", func(h *history.History) { dropCommits(h, 3, 13) }, CommitsResume},
		{"only an old commit after the heal", func(h *history.History) {
			dropCommits(h, 3, 14)
			h.Submissions[1].EndedMs = startMs + 8000
		}, CommitsResume},
		{"stall without a fault", func(h *history.History) { dropCommits(h, 10, 21) }, CommitsResume},
		{"stall in a fault", func(h *history.History) {
			dropCommits(h, 10, 21)
			h.Faults = append(h.Faults, &history.Fault{StartMs: startMs + 9500, HealMs: startMs + 20_000})
		}, ""},
		{"stall in a tolerated fault", func(h *history.History) {
			dropCommits(h, 10, 21)
			h.Faults = append(h.Faults, &history.Fault{StartMs: startMs + 9500, HealMs: startMs + 20_000, IsTolerated: true})
		}, CommitsResume},
		{"stall until the end without fault records", func(h *history.History) {
			dropCommits(h, 15, entryCount)
			h.Faults = nil
		}, CommitsResume},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := buildHistory(buildEntries())
			test.edit(h)
			requireViolation(t, h, test.expected)
		})
	}
}

func TestUncheckableHistoriesAreErrors(t *testing.T) {
	for expected, edit := range map[string]func(*history.History){
		"no run record":           func(h *history.History) { h.Runs = nil },
		"different genesis files": func(h *history.History) { h.Runs = append(h.Runs, &history.Run{}) },
		"6 Byzantine validators":  func(h *history.History) { h.Runs[0].Byzantine = append(h.Runs[0].Byzantine, 9) },
		"validator -1":            func(h *history.History) { h.Runs[0].Byzantine = []int{-1} },
	} {
		h := buildHistory(buildEntries())
		edit(h)
		if _, err := Check(h); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestCheckerImportsNoProductCode(t *testing.T) {
	const module = "github.com/pilgrim-cloud/declog/"
	for _, directory := range []string{".", "../history"} {
		source, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		for _, path := range source.Imports {
			if name, isLocal := strings.CutPrefix(path, module); isLocal && name != "proto/declog/v1" && name != "internal/lab/chaos/history" {
				t.Errorf("package %s imports %s", source.Name, name)
			}
		}
	}
}
