package cli

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/signing"
)

func newVersionCommand(app *console.Application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program and of its formats",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			// The Go toolchain derives the module's version from the git tag or commit.
			build, isAvailable := debug.ReadBuildInfo()
			if !isAvailable {
				return errors.New("the executable has no build information")
			}
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if app.JSONOutput {
				return app.PrintJSON(map[string]any{
					"version": build.Main.Version, "format_version": signing.ProtocolVersion, "go": build.GoVersion, "platform": platform,
				})
			}
			_, err := fmt.Fprintf(app.Stdout, "declog %s (format version %d, %s, %s)\n", build.Main.Version, signing.ProtocolVersion, build.GoVersion, platform)
			return err
		},
	}
}
