package rpc

import (
	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// AttachEpochs gives each certificate in the response the proofs up to the epoch of its checkpoint.
// proofs begins with that of epoch 2.
func AttachEpochs(proofs []*pb.EpochProof, response connect.AnyResponse) {
	var certificates []*pb.Certificate
	switch message := response.Any().(type) {
	case interface{ GetCertificate() *pb.Certificate }:
		certificates = append(certificates, message.GetCertificate())
	case interface{ GetCertificates() []*pb.Certificate }:
		certificates = message.GetCertificates()
	}
	for _, certificate := range certificates {
		if epoch := certificate.GetCheckpoint().GetHeader().GetEpoch(); epoch > 1 && epoch-1 <= uint64(len(proofs)) {
			certificate.Epochs = proofs[: epoch-1 : epoch-1]
		}
	}
}
