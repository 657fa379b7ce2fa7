package changecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// errInvalidBody replaces the decoder's error, which can quote a value.
var errInvalidBody = errors.New("the body is not a valid request of that method in JSON; a string may have an unpaired surrogate")

// scanResult is the output of check-secrets.
type scanResult struct {
	IsClean bool   `json:"is_clean"`
	Refusal string `json:"refusal,omitempty"`
}

func NewCheckSecretsCommand(app *console.Application) *cobra.Command {
	return &cobra.Command{
		Use:   "check-secrets (Submit | SubmitClaim)",
		Short: "Scan the JSON body of an API request for secrets, offline",
		Long: `Reads the body from standard input, and prints {"is_clean": true} if it may be sent. Signatures are not needed.
Otherwise it prints the refusal, which quotes no value, and exits with 3. The JavaScript client runs this before each request.`,
		Example:   `  declog check-secrets Submit < request.json`,
		ValidArgs: []string{"Submit", "SubmitClaim"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			body, err := io.ReadAll(command.InOrStdin())
			if err != nil {
				return fmt.Errorf("read standard input: %w", err)
			}
			if err = scanBody(command.Context(), arguments[0], body); err == nil {
				return app.PrintJSON(scanResult{IsClean: true})
			} else if !errors.Is(err, secrets.ErrSecret) && !errors.Is(err, errInvalidBody) {
				return err
			} else if err := app.PrintJSON(scanResult{Refusal: err.Error()}); err != nil {
				return err
			}
			return console.ConvertOutcome(pb.Outcome_OUTCOME_REFUSED)
		},
	}
}

// scanBody refuses an unknown field, and a content without an item, because the scan would skip them.
func scanBody(ctx context.Context, method string, body []byte) error {
	if method == "SubmitClaim" {
		request := &pb.SubmitClaimRequest{}
		if protojson.Unmarshal(body, request) != nil {
			return errInvalidBody
		}
		return secrets.ScanClaim(request.GetSignedClaim().GetClaim())
	}
	request := &pb.SubmitRequest{}
	if protojson.Unmarshal(body, request) != nil || len(request.GetEvidence().GetContents()) > len(request.GetEvidence().GetManifest().GetItems()) {
		return errInvalidBody
	}
	return secrets.NewScanner(ctx, math.MaxInt64, runtime.GOMAXPROCS(0)).ScanProposal(request.GetSignedProposal().GetProposal(), request.GetEvidence())
}
