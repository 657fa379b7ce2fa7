package rpc

import (
	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// AttachEpochs gives the response's certificate, if it has one, the proofs up to the epoch of its checkpoint.
// proofs begins with that of epoch 2.
func AttachEpochs(proofs []*pb.EpochProof, response connect.AnyResponse) {
	message, hasCertificate := response.Any().(interface{ GetCertificate() *pb.Certificate })
	if !hasCertificate {
		return
	}
	certificate := message.GetCertificate()
	if epoch := certificate.GetCheckpoint().GetHeader().GetEpoch(); epoch > 1 && epoch-1 <= uint64(len(proofs)) {
		certificate.Epochs = proofs[: epoch-1 : epoch-1]
	}
}
