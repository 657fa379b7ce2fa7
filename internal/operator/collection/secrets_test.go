package collection

import (
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func (l *observedLog) getLastDraw() *pb.SampleDraw {
	return l.entries[len(l.entries)-1].GetAction().GetChange().GetOperations()[0].GetDrawSample()
}

// Of 40 observations, 4 are errors. A sample of 20 misses them all with a probability of 5.3%. The leader computes
// each sample from what it knows, the entry and the secret's hash, and delays the draw until one has no error.
func TestLeaderCannotChooseASampleWithoutErrors(t *testing.T) {
	const errorCount, trialCount, sampleSize = 4, 100, 20
	for strategy, guessSecret := range map[string]func(*observedLog) []byte{
		"no secret":  func(*observedLog) []byte { return nil },
		"hash":       func(l *observedLog) []byte { return l.getLastDraw().GetSecretHash() },
		"colluding":  func(l *observedLog) []byte { return require.Value(l.readSample()).Secrets[0] },
		"entry only": nil,
	} {
		cleanCount := 0
		for trial := range trialCount {
			l := newObservedLog(t)
			l.secretCount = trial
			l.appendObservations(40)
			var population []entryPosition
			for index := range uint64(len(l.entries)) {
				population = append(population, entryPosition{index: index})
			}
			l.appendDraw(sampleSize)
			entry, guess := l.entries[len(l.entries)-1].Entry, [][]byte{}
			if guessSecret != nil {
				guess = append(guess, guessSecret(l))
			}
			for ; ; entry.LedgerTimeMs++ {
				seed := signing.Hash("sample-seed", append(guess, signing.Marshal(entry))...)
				predicted := sampleDraw{entryPosition: entryPosition{firstHeight: 1}, size: sampleSize, seed: seed}
				if slices.Min(applyDraws([]sampleDraw{predicted}, population)) >= errorCount {
					break
				}
			}
			if slices.Min(require.Value(l.readSample()).Indexes) >= errorCount {
				cleanCount++
			}
		}
		// The colluding leader shows that the prediction is otherwise exact. The standard deviation of the others is 2.2.
		if isColluding := strategy == "colluding"; isColluding && cleanCount != trialCount || !isColluding && cleanCount > 15 {
			t.Errorf("with the strategy %q, %d of %d samples have no error", strategy, cleanCount, trialCount)
		}
	}
}

func TestOperatorCannotPredictASampleFromTheSecret(t *testing.T) {
	l := newObservedLog(t)
	l.appendObservations(100)
	l.appendDraw(10)
	first := require.Value(l.readSample()).Indexes
	if l.entries[100].Entry.LedgerTimeMs++; slices.Equal(require.Value(l.readSample()).Indexes, first) {
		t.Errorf("the sample is %v at two ledger times", first)
	}
}

func TestSampleNeedsTheSecretOfEveryDraw(t *testing.T) {
	l := newObservedLog(t)
	l.appendObservations(100)
	l.appendDraw(10)
	path := l.secrets.GetPath(l.getLastDraw().GetSecretHash())
	l.appendDraw(10)
	expected := require.Value(l.readSample())
	text := hex.EncodeToString(expected.Secrets[0])
	for content, isValid := range map[string]bool{
		"\ufeff" + strings.ToUpper(text) + " \r\n": true,
		"":                                      false,
		text[1:]:                                false,
		hex.EncodeToString(expected.Secrets[1]): false,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if sample, err := l.readSample(); !isValid {
			require.ErrorContains(t, err, "does not have the secret")
		} else if !slices.Equal(sample.Indexes, expected.Indexes) {
			t.Errorf("with the file %q, the sample is %v and the error %v", content, sample.Indexes, err)
		}
	}
	require.NoError(t, os.Remove(path))
	sample, err := l.readSample()
	if require.ErrorIs(t, err, ErrMissingSecret); len(sample.Indexes) > 0 {
		t.Errorf("without the first secret, the sample has the entries %v", sample.Indexes)
	}
	require.ErrorContains(t, err, path)

	// A profile publishes the secrets to every reader.
	l.secrets = SecretDirectory(t.TempDir())
	profile := &pb.Profile{Domain: "firewall", SampleSecrets: expected.Secrets}
	l.appendOperation(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}})
	if indexes := require.Value(l.readSample()).Indexes; !slices.Equal(indexes, expected.Indexes) {
		t.Errorf("the published secrets give the sample %v, expected %v", indexes, expected.Indexes)
	}
}

func TestDrawWithoutASecretCountsButSelectsNothing(t *testing.T) {
	l := newObservedLog(t)
	l.appendObservations(100)
	l.appendDraw(50)
	l.getLastDraw().SecretHash = nil
	_, err := l.readSample()
	require.ErrorIs(t, err, ErrNoSample)
	require.ErrorContains(t, err, "secret_hash")
	l.appendDraw(10)
	if sample := require.Value(l.readSample()); len(sample.Indexes) != 10 || sample.GetDrawCount() != 2 {
		t.Errorf("the sample has %d entries of %d draws, expected 10 of 2", len(sample.Indexes), sample.GetDrawCount())
	}
}

func TestEachSecretIsNewAndPrivate(t *testing.T) {
	directory := GetSecretDirectory(t.TempDir() + "/client.toml")
	first, second := require.Value(directory.CreateSecret()), require.Value(directory.CreateSecret())
	secret := require.Value(directory.readSecret(signing.Digest(first)))
	mode := require.Value(os.Stat(directory.GetPath(first))).Mode()
	if slices.Equal(first, second) || len(secret) != sampleSecretBytes || mode != 0o600 {
		t.Errorf("the hashes are %x and %x, of a secret of %d bytes with the mode %v", first, second, len(secret), mode)
	}
}
