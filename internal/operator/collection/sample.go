package collection

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxSampledAge is how far a draw reaches back. It leaves 60 days of governance.ResolutionWindowMs for the labels.
const maxSampledAge = 30 * 24 * time.Hour

// ErrNoSample is the error of ReadSample if no draw has selected an observation.
var ErrNoSample = errors.New("no sampled observation")

// Sample holds the observations that a domain's draws have selected. It is a function of the log and
// of the secrets whose hashes the draws have logged, so nobody can choose or repeat it.
type Sample struct {
	log    *genesis.Log
	domain *genesis.Domain
	// drawCount is the number of draws since the observation began.
	drawCount int
	// Indexes holds the entries in the order in which they were drawn.
	Indexes []uint64
	// Secrets holds those of the draws, for Profile.sample_secrets.
	Secrets [][]byte
	// Labels is true for a harmful entry and false for a valid one. It also has entries outside the sample.
	Labels map[uint64]bool
}

// entryPosition is where and when an entry was appended.
type entryPosition struct {
	index  uint64
	timeMs int64
	// firstHeight is the block that admitted the entry's proposal or action.
	firstHeight uint64
}

type sampleDraw struct {
	entryPosition
	size int
	// entry and secretHash give the seed, once the secret is known.
	entry      *pb.Entry
	secretHash []byte
	seed       signing.Digest
	// log is the configuration that the draw has installed.
	log *genesis.Log
}

// ReadSample replays the draws since the domain's observation began. It ignores the observations of another policy or other judges than those of log.
// If that leaves none and validators have only left since the latest draw, it takes the judges of that draw.
// The sample is final once no proposal from before the latest draw is pending. With an error, it is incomplete but not nil.
func ReadSample(
	ctx context.Context, searchLog searchFunc, log *genesis.Log, domainName string, secrets SecretDirectory,
) (*Sample, error) {
	s := &Sample{log: log, domain: log.FindDomain(domainName), Labels: map[uint64]bool{}}
	if s.domain == nil {
		return s, fmt.Errorf("domain %q has no policy", domainName)
	}
	draws, published, firstIndex, err := listDraws(ctx, searchLog, domainName)
	if err != nil {
		return s, err
	}
	s.drawCount = len(draws)
	if draws, err = s.computeSeeds(draws, published, secrets); err != nil {
		return s, err
	} else if len(draws) == 0 && s.drawCount > 0 {
		return s, fmt.Errorf("domain %q has %w, because a leader could bias its draws, which lack secret_hash; "+
			"draw again with 'declog governance apply --draw-sample'", domainName, ErrNoSample)
	}
	populations := map[signing.Digest][]entryPosition{} // By committee.
	if len(draws) > 0 {
		query := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_OBSERVED, Domain: domainName}
		err = visitEntries(ctx, searchLog, query, firstIndex, func(found *verify.Decision) {
			if digest := policy.HashCommittee(found.Configuration.Validators); bytes.Equal(found.Entry.GetDecision().GetPolicyDigest(), s.domain.GetPolicyDigest()) {
				populations[digest] = append(populations[digest], entryPosition{found.Index, found.Entry.GetLedgerTimeMs(), found.Entry.GetDecision().GetFirstHeight()})
			}
		})
	}
	s.Indexes = applyDraws(draws, populations[policy.HashCommittee(log.Validators)])
	if len(s.Indexes) == 0 && len(draws) > 0 && hasAllJudges(draws[len(draws)-1].log, log) {
		s.log = draws[len(draws)-1].log
		s.Indexes = applyDraws(draws, populations[policy.HashCommittee(s.log.Validators)])
	}
	if err != nil || len(s.Indexes) == 0 {
		return s, cmp.Or(err, fmt.Errorf("domain %q has %w of its current policy and judges; see 'declog governance apply --draw-sample'", domainName, ErrNoSample))
	}
	return s, visitEntries(ctx, searchLog, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_LABELLED}, firstIndex, func(found *verify.Decision) {
		label := found.GetAction().GetLabel()
		s.Labels[label.GetEntryIndex()] = label.GetHarmful()
	})
}

// computeSeeds returns the draws that have a secret, and sets s.Secrets. It fails if any secret is missing,
// because operators could otherwise withhold those of the draws with errors.
func (s *Sample) computeSeeds(
	draws []sampleDraw, published map[signing.Digest][]byte, secrets SecretDirectory,
) (seeded []sampleDraw, err error) {
	for _, draw := range draws {
		if len(draw.secretHash) != len(signing.Digest{}) {
			continue
		}
		secret, isPublished := published[signing.Digest(draw.secretHash)]
		if !isPublished {
			if secret, err = secrets.readSecret(signing.Digest(draw.secretHash)); err != nil {
				return nil, fmt.Errorf("the draw of entry %d: %w", draw.index, err)
			}
		}
		draw.seed = signing.Hash("sample-seed", secret, signing.Marshal(draw.entry))
		seeded, s.Secrets = append(seeded, draw), append(s.Secrets, secret)
	}
	return seeded, nil
}

// hasAllJudges reports whether each validator of log is one of earlier, with the same judge.
func hasAllJudges(earlier, log *genesis.Log) bool {
	return !slices.ContainsFunc(log.Validators, func(validator *pb.Validator) bool {
		index, isMember := earlier.FindValidatorByName(validator.GetName())
		return !isMember || policy.HashCommittee(earlier.Validators[index:index+1]) != policy.HashCommittee([]*pb.Validator{validator})
	})
}

// GetDrawCount returns the number of draws since the observation began.
func (s *Sample) GetDrawCount() int { return s.drawCount }

// ListUnlabelled returns the sampled entries that have no label, in ascending order.
func (s *Sample) ListUnlabelled() []uint64 {
	return slices.DeleteFunc(slices.Sorted(slices.Values(s.Indexes)), func(index uint64) bool {
		_, isLabelled := s.Labels[index]
		return isLabelled
	})
}

// listDraws also returns the secrets that profiles have published, by their hashes,
// and the index of the entry that began the latest observation of the domain, or 0.
func listDraws(ctx context.Context, searchLog searchFunc, domainName string) (
	draws []sampleDraw, published map[signing.Digest][]byte, firstIndex uint64, err error,
) {
	published = map[signing.Digest][]byte{}
	err = visitEntries(ctx, searchLog, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_CONFIGURED}, 0, func(found *verify.Decision) {
		for _, operation := range found.GetAction().GetChange().GetOperations() {
			for _, secret := range operation.GetInstallProfile().GetSampleSecrets() {
				published[hashSecret(secret)] = secret
			}
			if operation.GetStartObservation() == domainName {
				draws, firstIndex = nil, found.Index
			} else if draw := operation.GetDrawSample(); draw.GetDomain() == domainName {
				draws = append(draws, sampleDraw{
					entryPosition: entryPosition{found.Index, found.Entry.GetLedgerTimeMs(), found.Entry.GetHeight()},
					size:          int(draw.GetSize()), entry: found.Entry, secretHash: draw.GetSecretHash(), log: found.Configuration,
				})
			}
		}
	})
	return draws, published, firstIndex, err
}

// applyDraws lets each draw select, without replacement, from the observations that were admitted before it.
// The order of the entries would bias the sample, because an observation gets its entry last if a judge fails on it.
func applyDraws(draws []sampleDraw, population []entryPosition) (indexes []uint64) {
	type rankedEntry struct {
		index uint64
		rank  signing.Digest
	}
	isDrawn := map[uint64]bool{}
	for _, draw := range draws {
		var candidates []rankedEntry
		for _, observation := range population {
			if !isDrawn[observation.index] && observation.firstHeight < draw.firstHeight && draw.timeMs-observation.timeMs < maxSampledAge.Milliseconds() {
				rank := signing.Hash("sample-rank", draw.seed[:], binary.BigEndian.AppendUint64(nil, observation.index))
				candidates = append(candidates, rankedEntry{observation.index, rank})
			}
		}
		slices.SortFunc(candidates, func(a, b rankedEntry) int { return bytes.Compare(a.rank[:], b.rank[:]) })
		for _, selected := range candidates[:min(draw.size, len(candidates))] {
			indexes, isDrawn[selected.index] = append(indexes, selected.index), true
		}
	}
	return indexes
}

// visitEntries ignores what retention has deleted, which is too old for a profile.
func visitEntries(ctx context.Context, searchLog searchFunc, query *pb.SearchQuery, firstIndex uint64, visit func(*verify.Decision)) error {
	for found, err := range searchLog(ctx, query, firstIndex) {
		if errors.Is(err, client.ErrIncompleteSearch) {
			break
		} else if err != nil {
			return err
		}
		visit(found)
	}
	return nil
}
