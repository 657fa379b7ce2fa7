// Package export writes verified entries as Parquet files, and selects from them the candidates of a redaction or a recount.
//
// An export is a directory of parts. A part is an immutable directory with a manifest and three tables for a range of consecutive entries.
// It appears by one rename, so a part is whole or absent. Parts never overlap, and their names are the only record of progress.
package export

import (
	"encoding/hex"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const decisionsFile, votesFile, itemsFile = "decisions.parquet", "votes.parquet", "items.parquet"

// The values of decisionRow.Evidence. It is empty for an entry that is no decision.
const evidenceListed, evidenceRedacted, evidenceWithheld, evidenceLost = "listed", "redacted", "withheld", "lost"

// decisionRow is one entry of any kind.
type decisionRow struct {
	tallyColumns
	Time             time.Time `parquet:"time,timestamp(millisecond),delta"`
	EscalationReason string    `parquet:"escalation_reason,dict"`
	Reason           string    `parquet:"reason"`
	ProposalID       string    `parquet:"proposal_id"`
	Client           string    `parquet:"client,dict"`
	Caller           string    `parquet:"caller,dict"`
	IdempotencyKey   string    `parquet:"idempotency_key"`
	Action           string    `parquet:"action,dict"`
	Resource         string    `parquet:"resource"`
	Content          string    `parquet:"content"`
	ManifestDigest   string    `parquet:"manifest_digest"`
	Evidence         string    `parquet:"evidence,dict"`
	EndorsingWeight  uint64    `parquet:"endorsing_weight,dict"`
	RejectingWeight  uint64    `parquet:"rejecting_weight,dict"`
	Threshold        uint64    `parquet:"threshold,dict"`
	Operators        []string  `parquet:"operators,list"`
	// Team is set if Operators holds the reviewers of that team.
	Team string `parquet:"team,dict"`
	// ReferencedIndexes are the entries of a claim or result, or the escalation of a resolution.
	ReferencedIndexes []uint64 `parquet:"referenced_indexes,list"`
}

// tallyColumns are those that a recount reads.
type tallyColumns struct {
	Index   uint64 `parquet:"entry_index,delta"`
	Outcome string `parquet:"outcome,dict"`
	ruleKey
	// Endorsers and Rejecters are bitmaps of validators.
	Endorsers []byte `parquet:"endorsers"`
	Rejecters []byte `parquet:"rejecters"`
}

// ruleKey is equal for decisions with the same commit rule.
type ruleKey struct {
	ConfigurationSequence uint64 `parquet:"configuration_sequence,dict"`
	Domain                string `parquet:"domain,dict"`
	Panel                 uint32 `parquet:"panel,dict"`
	WaivedLineage         string `parquet:"waived_lineage,dict"`
}

// voteRow is an audit.ValidatorVote of a validator that was asked.
type voteRow struct {
	Index     uint64 `parquet:"entry_index,delta"`
	Validator string `parquet:"validator,dict"`
	Lineage   string `parquet:"lineage,dict"`
	State     string `parquet:"state,dict"`
	Reason    string `parquet:"abstention_reason,dict"`
	IsCounted bool   `parquet:"counted"`
}

// itemRow is one item of a decision's evidence, without its content.
type itemRow struct {
	Index            uint64    `parquet:"entry_index,delta"`
	Digest           [32]byte  `parquet:"digest"`
	Name             string    `parquet:"name"`
	Kind             string    `parquet:"kind,dict"`
	Size             uint64    `parquet:"size"`
	Attestor         string    `parquet:"attestor,dict"`
	AttestedResource string    `parquet:"attested_resource"`
	AttestedAt       time.Time `parquet:"attested_at,optional,timestamp(millisecond)"`
}

// entryRows holds the rows of one entry.
type entryRows struct {
	entry    *pb.Entry
	decision decisionRow
	votes    []voteRow
	items    []itemRow
}

func buildRows(decision *verify.Decision, manifest *pb.Manifest, evidenceState string) entryRows {
	summary := audit.SummarizeDecision(decision)
	rows := entryRows{entry: decision.Entry, decision: decisionRow{
		tallyColumns: tallyColumns{
			Index: decision.Index, Outcome: summary.Outcome, Endorsers: decision.Endorsers.Encode(), Rejecters: decision.Rejecters.Encode(),
			ruleKey: ruleKey{summary.ConfigurationSequence, summary.Domain, decision.PinnedPanel.GetNumber(), summary.WaivedLineage},
		},
		Time: time.UnixMilli(decision.Entry.GetLedgerTimeMs()), EscalationReason: summary.EscalationReason, Reason: summary.Reason,
		ProposalID: hex.EncodeToString(decision.ProposalID[:]), Client: summary.Client, Caller: summary.Caller, IdempotencyKey: summary.IdempotencyKey,
		Action: summary.Change.Action, Resource: summary.Change.Resource, Content: string(summary.Change.Content),
		ManifestDigest: summary.ManifestDigest, Evidence: evidenceState,
		EndorsingWeight: summary.EndorsingWeight, RejectingWeight: summary.RejectingWeight, Threshold: summary.Threshold,
		ReferencedIndexes: decision.GetClaim().GetEntryIndexes(),
	}}
	if action := summary.Governance; action != nil {
		if rows.decision.Operators, rows.decision.Team = action.Operators, action.Team; action.EscalationIndex != nil {
			rows.decision.ReferencedIndexes = []uint64{*action.EscalationIndex}
		}
	}
	for _, vote := range audit.ListValidatorVotes(decision) {
		if vote.State != audit.VoteOutsidePanel {
			rows.votes = append(rows.votes, voteRow{decision.Index, vote.Validator, vote.Lineage, vote.State, vote.Reason, vote.IsCounted})
		}
	}
	for _, item := range manifest.GetItems() {
		row := itemRow{Index: decision.Index, Name: item.GetName(), Kind: item.GetKind(), Size: item.GetSize()}
		copy(row.Digest[:], item.GetDigest())
		if attestation := item.GetAttestation(); attestation != nil {
			row.Attestor, row.AttestedResource, row.AttestedAt = attestation.GetAttestor(), attestation.GetResource(), time.UnixMilli(attestation.GetIssuedAtMs())
		}
		rows.items = append(rows.items, row)
	}
	return rows
}
