package index

import (
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/signing"
)

// manifestSigner authenticates stored manifests. The catalog does not commit to them, and others may write to the object store:
// its provider, a predecessor, or validators that share it. It is safe for concurrent use.
type manifestSigner struct{ env *environment.Environment }

func (s manifestSigner) buildMessage(manifest []byte) signing.Digest {
	return signing.Scope{LogID: s.env.Log.ID}.BuildMessage("index-manifest", manifest)
}

// signManifest returns the stored form of a manifest, which ends with this validator's signature.
func (s manifestSigner) signManifest(r *run) []byte {
	manifest := r.encodeManifest()
	return append(manifest, s.env.Signer.Sign(s.buildMessage(manifest))...)
}

// openManifest is decodeManifest for a result of signManifest. It also accepts this validator's key of the previous epoch,
// so that a rotation costs no rebuild. restoreManifest then signs with the current key.
func (s manifestSigner) openManifest(directoryKey string, object []byte) *run {
	log, size := s.env.Log, max(len(object)-signing.SignatureSize, 0)
	claim := signing.Claim{Message: s.buildMessage(object[:size]), Signature: object[size:]}
	for epoch := max(log.GetEpoch()-1, genesis.Epoch); epoch <= log.GetEpoch(); epoch++ {
		start := log.FindEpoch(epoch)
		if index, isMember := start.FindValidatorByName(log.ListPeers()[s.env.Self].GetName()); isMember {
			if claim.Key = start.Committee.Keys[index]; log.Committee.Verifier.Verify(claim)[0] {
				return decodeManifest(directoryKey, object[:size])
			}
		}
	}
	return nil
}
