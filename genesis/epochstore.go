package genesis

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// EpochStore is the directory, beside a genesis file, with the proofs of the later epochs that its users have seen.
// A verifier can refuse retired keys only if it knows of their retirement. Each proof is a file that never changes,
// so concurrent processes need no lock.
type EpochStore struct{ directory string }

// ReadLatestEpoch loads a genesis file and verifies the proofs in its store. It returns the start of their last epoch.
// Unlike ReadFile, it validates a client's key and an obligation only at the first use.
func ReadLatestEpoch(genesisPath string) (*Log, *EpochStore, error) {
	log, err := readGenesis(genesisPath, validateOnUse)
	if err != nil {
		return nil, nil, err
	}
	store := &EpochStore{directory: filepath.Join(filepath.Dir(genesisPath), fmt.Sprintf("epochs-%x", log.ID[:8]))}
	for {
		proof, path := &pb.EpochProof{}, store.getPath(log.GetEpoch()+1)
		if err := textfile.ReadMessage(path, proof); errors.Is(err, fs.ErrNotExist) {
			return log, store, nil
		} else if err != nil {
			return nil, nil, fmt.Errorf("read epoch proof: %w", err)
		}
		if epoch := proof.GetMembership().GetEpoch(); epoch != log.GetEpoch()+1 {
			return nil, nil, fmt.Errorf("%s is the proof of epoch %d", path, epoch)
		}
		if log, err = log.OpenEpochs(proof); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
}

// SaveProofs adds the proofs that log knows and the store lacks.
func (s *EpochStore) SaveProofs(log *Log) error {
	for _, proof := range log.ListEpochProofs() {
		epoch := proof.GetMembership().GetEpoch()
		if _, err := os.Stat(s.getPath(epoch)); err == nil {
			continue
		}
		if err := s.writeProof(s.getPath(epoch), proof); err != nil {
			return fmt.Errorf("save the proof of epoch %d, without which retired keys are accepted: %w", epoch, err)
		}
	}
	return nil
}

// SaveHandover records that each validator that joined in epoch has reported a complete history.
func (s *EpochStore) SaveHandover(epoch uint64) error {
	if err := durable.CreateDirectory(s.directory, 0o755); err != nil {
		return err
	}
	return durable.WriteFile(s.getHandoverPath(epoch), nil, 0o644)
}

// SaveDepartures records that the validators that departed before epoch have handed over their rationales, or that an operator has abandoned those.
func (s *EpochStore) SaveDepartures(epoch uint64) error {
	if err := durable.CreateDirectory(s.directory, 0o755); err != nil {
		return err
	}
	return durable.WriteFile(s.getDeparturesPath(epoch), nil, 0o644)
}

// HasDepartures reports whether SaveDepartures has recorded epoch.
func (s *EpochStore) HasDepartures(epoch uint64) bool {
	_, err := os.Stat(s.getDeparturesPath(epoch))
	return err == nil
}

func (s *EpochStore) getDeparturesPath(epoch uint64) string {
	return s.getHandoverPath(epoch) + "-departures"
}

// HasHandover reports whether SaveHandover has recorded epoch.
func (s *EpochStore) HasHandover(epoch uint64) bool {
	_, err := os.Stat(s.getHandoverPath(epoch))
	return err == nil
}

func (s *EpochStore) getHandoverPath(epoch uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%d.handover", epoch))
}

func (s *EpochStore) getPath(epoch uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%d.json", epoch))
}

func (s *EpochStore) writeProof(path string, proof *pb.EpochProof) error {
	if err := durable.CreateDirectory(s.directory, 0o755); err != nil {
		return err
	}
	return textfile.WriteMessage(path, proof, 0o644)
}
