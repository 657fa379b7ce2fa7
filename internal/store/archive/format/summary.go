package format

import (
	"fmt"
	"math"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Field numbers of pb.Entry and its submessages.
const (
	entryIndexField                                                        = 2
	entryEpochField, entryHeightField, entryTimeField, entryDecisionField  = 3, 4, 5, 6
	decisionProposalField, decisionOutcomeField, decisionEncodingField     = 1, 2, 9
	decisionWaivedLineageField                                             = 14
	entryConfigurationField, referenceIndexField, decisionFirstHeightField = 8, 2, 8
	encodingRootField, encodingSizeField                                   = 1, 2
	signedProposalField                                                    = 1
	proposalClientField, proposalChangeField                               = 2, 4
	proposalManifestField                                                  = 5
	proposalKeyField, changeContentField                                   = 3, 3
	proposalCallerField                                                    = 6
	decisionDomainField, changeActionField                                 = 5, 1
	changeResourceField                                                    = 2
)

// EntrySummary is what the builder needs of an entry. Decoding a whole decision would cost it ten times as much.
type EntrySummary struct {
	Encoded       []byte
	Epoch, Height uint64
	TimeMs        int64
	// Encoding is nil if the entry has no evidence.
	Encoding   *pb.Encoding
	SearchKeys [][]byte
}

func SummarizeEntry(encoded wire.View) (EntrySummary, error) {
	summary := EntrySummary{
		Encoded: encoded, Epoch: encoded.GetVarint(entryEpochField), Height: FindHeight(encoded),
		TimeMs: FindTimeMs(encoded), Encoding: findEncoding(encoded),
	}
	decision := encoded.GetBytes(entryDecisionField)
	if decision == nil {
		entry, err := DecodeEntry(encoded)
		summary.SearchKeys = search.ListEntryKeys(entry)
		return summary, err
	}
	proposal := decision.GetBytes(decisionProposalField).GetBytes(signedProposalField)
	id := signing.HashEncodedProposal(proposal)
	summary.SearchKeys = search.ListFieldKeys(&pb.SearchQuery{
		ProposalId: id[:], Resource: string(proposal.GetBytes(proposalChangeField).GetBytes(changeResourceField)),
		Client: string(proposal.GetBytes(proposalClientField)), Outcome: pb.Outcome(decision.GetVarint(decisionOutcomeField)),
		Waived: len(decision.GetBytes(decisionWaivedLineageField)) > 0,
	})
	return summary, nil
}

// ListIndexKeys returns the results of search.ListEntryKeys, search.ListUnfilteredEntryKeys and search.ListDomainAndActionKeys, without decoding a decision.
func ListIndexKeys(encoded wire.View) ([][]byte, error) {
	decision := encoded.GetBytes(entryDecisionField)
	if decision == nil {
		entry, err := DecodeEntry(encoded)
		keys := append(search.ListEntryKeys(entry), search.ListUnfilteredEntryKeys(entry)...)
		if proposal := search.GetActionProposal(entry); proposal != nil {
			keys = append(keys, search.ListDomainAndActionKeys("", proposal.GetChange().GetAction())...)
		}
		return keys, err
	}
	summary, err := SummarizeEntry(encoded)
	proposal := decision.GetBytes(decisionProposalField).GetBytes(signedProposalField)
	action := proposal.GetBytes(proposalChangeField).GetBytes(changeActionField)
	summary.SearchKeys = append(summary.SearchKeys, search.ListDomainAndActionKeys(string(decision.GetBytes(decisionDomainField)), string(action))...)
	return append(summary.SearchKeys, search.ListUnfilteredKeys(&pb.SearchQuery{
		IdempotencyKey: string(proposal.GetBytes(proposalKeyField)),
		Caller:         string(proposal.GetBytes(proposalCallerField)),
		Principal:      search.FindPrincipal(string(proposal.GetBytes(proposalChangeField).GetBytes(changeContentField))),
	})...), err
}

// findEncoding returns the encoding of an entry's evidence, or nil.
func findEncoding(entry wire.View) *pb.Encoding {
	encoding := entry.GetBytes(entryDecisionField).GetBytes(decisionEncodingField)
	if encoding == nil {
		return nil
	}
	return &pb.Encoding{ShardRoot: encoding.GetBytes(encodingRootField), PackedSize: encoding.GetVarint(encodingSizeField)}
}

func FindEntryIndex(entry wire.View) uint64 { return entry.GetVarint(entryIndexField) }

func FindHeight(entry wire.View) uint64 { return entry.GetVarint(entryHeightField) }

func FindTimeMs(entry wire.View) int64 { return int64(entry.GetVarint(entryTimeField)) }

// FindDependencies returns the earlier entry and the first block that the full certificate of entry needs, or math.MaxUint64.
func FindDependencies(entry wire.View) (configurationIndex, firstHeight uint64) {
	configurationIndex, firstHeight = math.MaxUint64, math.MaxUint64
	if reference := entry.GetBytes(entryConfigurationField); reference != nil {
		configurationIndex = reference.GetVarint(referenceIndexField)
	}
	if decision := entry.GetBytes(entryDecisionField); decision != nil {
		firstHeight = decision.GetVarint(decisionFirstHeightField)
	}
	return configurationIndex, firstHeight
}

func FindManifestDigest(entry wire.View) []byte {
	return entry.GetBytes(entryDecisionField).GetBytes(decisionProposalField).GetBytes(signedProposalField).GetBytes(proposalManifestField)
}

func DecodeEntry(encoded []byte) (*pb.Entry, error) {
	entry := &pb.Entry{}
	if err := signing.Unmarshal(encoded, entry); err != nil {
		return nil, fmt.Errorf("decode an entry: %w", err)
	}
	return entry, nil
}
