package devnet

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

// FabricatePlanEvidence writes favorable evidence for each change, attested with the keys of the simulation in devDirectory.
func FabricatePlanEvidence(workspace *terraform.Workspace, devDirectory string) error {
	deployment, err := Load(devDirectory)
	if err != nil {
		return err
	}
	if !deployment.Log.Genesis.GetSimulation() {
		return fmt.Errorf("the log in %s is not a simulation", devDirectory)
	}
	generator, err := deployment.NewGenerator()
	if err != nil {
		return err
	}
	var plan []*pb.Change
	for _, change := range workspace.Changes {
		plan = append(plan, change.Change)
	}
	for _, change := range workspace.Changes {
		evidence, err := generator.FabricateEvidence(change.Change, plan...)
		if err != nil {
			return fmt.Errorf("resource %s: %w", change.Address, err)
		}
		if _, err := client.WriteEvidenceFiles(workspace.GetEvidenceDirectory(change), evidence); err != nil {
			return err
		}
	}
	return nil
}
