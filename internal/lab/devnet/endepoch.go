package devnet

import (
	"context"
	"path/filepath"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// EndEpoch raises cooldown_ms by 1, with the operators' keys in the directory of a client.toml.
func EndEpoch(ctx context.Context, cluster *client.Client, clientConfigPath string) error {
	state, err := cluster.GetGovernance(ctx)
	if err != nil {
		return err
	}
	parameters := &pb.Parameters{CooldownMs: state.Log.Parameters.GetCooldownMs() + 1}
	signed, err := state.DraftChange("scenario", &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: parameters}})
	if err != nil {
		return err
	}
	for _, operator := range state.Log.Configuration.GetOperators().GetMembers() {
		key, err := signing.ReadKeyFile(getKeyPath(filepath.Dir(clientConfigPath), operatorsDirectory, operator.GetName()))
		if err != nil {
			return err
		}
		signature := key.Sign(signing.BuildActionMessage(state.Log.ID, signed.GetAction()))
		signed.Signatures = append(signed.Signatures, &pb.OperatorSignature{Operator: operator.GetName(), Signature: signature})
	}
	_, err = cluster.SubmitAction(ctx, signed)
	return err
}
