package genesis

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// InspectBundle checks what the manifest digest does not show: that every attestation is signed by a registered attestor,
// and that the log admits the kind of every item.
func (l *Log) InspectBundle(b *bundle.Bundle, verifier signing.Verifier) error {
	if err := l.CheckItemKinds(b.Manifest); err != nil {
		return err
	}
	return b.VerifyAttestations(l.ID, verifier, l.FindAttestorKey)
}

// CheckItemKinds refuses error-injection items unless the log is a simulation.
func (l *Log) CheckItemKinds(manifest *pb.Manifest) error {
	for _, item := range manifest.GetItems() {
		if item.GetKind() == bundle.KindErrorInjection && !l.Genesis.GetSimulation() {
			return fmt.Errorf("evidence item %q has kind %q, which only a simulation log admits", item.GetName(), item.GetKind())
		}
	}
	return nil
}
