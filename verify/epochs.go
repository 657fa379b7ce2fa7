package verify

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// GetLatestEpoch returns the start of the latest epoch that the verifier has seen a proof of.
func (v *Verifier) GetLatestEpoch() *genesis.Log { return v.latest.Load() }

// AddEpochs verifies and remembers the proofs of consecutive epochs. They must overlap or continue the known ones.
func (v *Verifier) AddEpochs(proofs ...*pb.EpochProof) error {
	for {
		known := v.latest.Load()
		latest, err := known.OpenEpochs(proofs...)
		if err != nil || v.latest.CompareAndSwap(known, latest) {
			return err
		}
	}
}

func (v *Verifier) verifyEpochs(certificate *pb.Certificate) error {
	proofs, epoch := certificate.GetEpochs(), certificate.GetCheckpoint().GetHeader().GetEpoch()
	if entryEpoch := certificate.GetEntry().GetEpoch(); entryEpoch > epoch {
		return fmt.Errorf("entry's epoch is %d, but its checkpoint is of epoch %d", entryEpoch, epoch)
	}
	if len(proofs) == 0 {
		return nil
	}
	if uint64(len(proofs)) != epoch-genesis.Epoch || proofs[0].GetMembership().GetEpoch() != genesis.Epoch+1 {
		return fmt.Errorf("certificate has %d epoch proofs, expected those of epochs %d to %d", len(proofs), genesis.Epoch+1, epoch)
	}
	return v.AddEpochs(proofs...)
}

// findCommittee returns the committee that must have signed header. It refuses a checkpoint beyond the known end
// of its epoch, which only the retired keys of that epoch could have signed.
func (v *Verifier) findCommittee(header *pb.BlockHeader) (*signing.Committee, error) {
	latest, epoch := v.latest.Load(), header.GetEpoch()
	start := latest.FindEpoch(epoch)
	if start == nil {
		return nil, fmt.Errorf("quorum certificate is of epoch %d, but proofs establish only epochs %d to %d", epoch, genesis.Epoch, latest.GetEpoch())
	}
	if err := start.CheckVerifierVersion(signing.ProtocolVersion); err != nil {
		return nil, err
	}
	if next := latest.FindEpoch(epoch + 1); next != nil {
		if size, finalSize := header.GetCheckpoint().GetLogSize(), next.Committee.Origin.GetLogSize(); size > finalSize {
			return nil, fmt.Errorf("checkpoint of epoch %d has %d entries, but that epoch ended at %d", epoch, size, finalSize)
		}
	}
	return start.Committee, nil
}

// EndsEpoch reports whether the entry is the last of its epoch.
func (d *Decision) EndsEpoch() bool {
	return slices.ContainsFunc(d.GetAction().GetChange().GetOperations(), EndsEpoch)
}

// EndsEpoch reports whether the operation changes the membership, the parameters or the protocol version.
func EndsEpoch(operation *pb.Operation) bool {
	return operation.GetSetMembership() != nil || operation.GetSetParameters() != nil || operation.GetSetProtocolVersion() != 0 ||
		operation.GetFinalizeVersion() != nil
}
