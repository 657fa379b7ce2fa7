package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/version"
	"github.com/pilgrim-cloud/declog/signing"
)

func newVersionCommand(app *console.Application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program and of its formats",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if app.JSONOutput {
				return app.PrintJSON(map[string]any{
					"version": version.Get(), "format_version": signing.ProtocolVersion, "go": runtime.Version(), "platform": platform,
				})
			}
			_, err := fmt.Fprintf(app.Stdout, "declog %s (format version %d, %s, %s)\n", version.Get(), signing.ProtocolVersion, runtime.Version(), platform)
			return err
		},
	}
}
