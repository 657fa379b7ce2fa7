// Package pipeline holds the steps of a deployment pipeline: attesting evidence, submitting a Terraform plan and proving its exemptions.
package pipeline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

// Files in a workspace with exempt resources.
const (
	exemptionsFile        = "exemptions.json"
	exemptionsReceiptFile = "exemptions-certificate.json"
)

// ReadExemptionsFile reads and validates a list in JSON or, named *.txtpb, in protobuf text format.
func ReadExemptionsFile(path string) (*pb.ExemptionList, error) {
	list := &pb.ExemptionList{}
	if err := textfile.ReadMessage(path, list); err != nil {
		return nil, err
	}
	if err := genesis.ValidateExemptions(list); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

// CreateWorkspace is terraform.CreateWorkspace with the exemptions that the cluster reports to be in force.
func CreateWorkspace(ctx context.Context, cluster *client.Client, directory string, plan *terraform.Plan) (*terraform.Workspace, error) {
	state, err := cluster.GetGovernance(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetch the exemptions: %w", err)
	}
	plan.Exemptions = state.Log.Configuration.GetExemptions()
	return terraform.CreateWorkspace(directory, plan)
}

// OpenSubmitted is terraform.OpenWorkspace with the exemptions that SubmitPlan stored. Anyone who can write to directory
// can edit them, so a gate must also call ClaimExemptions or CheckExemptionsOffline if the workspace has exempt resources.
func OpenSubmitted(directory string, plan *terraform.Plan) (workspace *terraform.Workspace, err error) {
	if plan.Exemptions, err = ReadExemptionsFile(filepath.Join(directory, exemptionsFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return terraform.OpenWorkspace(directory, plan)
}

// ClaimExemptions logs the exempt resources, and returns nil only if that entry proves the workspace's exemptions to be in force.
func ClaimExemptions(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace, options verify.GateOptions) error {
	_, err := proveExemptions(ctx, cluster, workspace, "gate", options)
	return err
}

// CheckExemptionsOffline returns nil only if the receipt that SubmitPlan stored proves the workspace's exemptions, and has not expired.
func CheckExemptionsOffline(verifier *verify.Verifier, workspace *terraform.Workspace, options verify.GateOptions) error {
	receipt, err := verify.ReadCertificateFile(filepath.Join(workspace.Directory, exemptionsReceiptFile))
	if err == nil {
		_, err = verifier.AuthorizeExemptions(receipt, workspace.Exemptions, options, time.Now())
	}
	return err
}

func proveExemptions(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace, step string, options verify.GateOptions) (*verify.Decision, error) {
	var addresses []string
	for _, resource := range workspace.ExemptResources {
		addresses = append(addresses, formatAddress(resource.Address))
	}
	note := fmt.Sprintf("%s of plan %s with %d exempt resources: %+q", step, workspace.PlanID, len(addresses), addresses)
	answer, err := cluster.ClaimExemptions(ctx, options.ClaimID, note[:min(len(note), genesis.MaxClaimNoteLength)])
	if err != nil {
		return nil, fmt.Errorf("claim the exemptions: %w", err)
	}
	return cluster.GetVerifier().AuthorizeExemptions(answer.Certificate, workspace.Exemptions, options, time.Now())
}

// CheckRestrictions is Workspace.CheckRestrictions with the restrictions that the cluster reports to be in force.
func CheckRestrictions(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace) error {
	state, err := cluster.GetGovernance(ctx)
	if err != nil {
		return fmt.Errorf("fetch the restrictions: %w", err)
	}
	return workspace.CheckRestrictions(state)
}

// storeExemptions replaces the list and the receipt of an earlier submission.
func storeExemptions(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace) error {
	listPath, receiptPath := filepath.Join(workspace.Directory, exemptionsFile), filepath.Join(workspace.Directory, exemptionsReceiptFile)
	if err := errors.Join(os.RemoveAll(listPath), os.RemoveAll(receiptPath)); err != nil || len(workspace.ExemptResources) == 0 {
		return err
	}
	if err := CheckRestrictions(ctx, cluster, workspace); err != nil {
		return err
	}
	answer, err := proveExemptions(ctx, cluster, workspace, "submission", verify.GateOptions{AllowSimulation: true})
	if err != nil {
		return err
	}
	return errors.Join(textfile.WriteMessage(listPath, workspace.Exemptions, 0o600), verify.WriteCertificateFile(receiptPath, answer.Certificate))
}
