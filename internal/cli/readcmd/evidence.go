package readcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

type evidenceItemReport struct {
	Name       string   `json:"name"`
	Kind       string   `json:"kind"`
	Size       uint64   `json:"size"`
	Digest     string   `json:"digest"`
	Attestor   string   `json:"attestor,omitempty"`
	Resource   string   `json:"resource,omitempty"`
	IssuedAtMs int64    `json:"issued_at_ms,omitempty"`
	DependsOn  []string `json:"depends_on,omitempty"`
	File       string   `json:"file,omitempty"`
}

func NewEvidenceCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var outputDirectory string
	command := &cobra.Command{
		Use:   "evidence INDEX|ID [ITEM] --config C",
		Short: "List or retrieve the evidence of a decision",
		Long: `List the evidence items of a decision, print the item named ITEM, or write all items into a directory.
Any validator restores them from the stored shards, and they are verified against the signed manifest digest.`,
		Example: "  declog evidence 0 --config D/client.toml\n  declog evidence 0 --config D/client.toml --output restored",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			selector, err := console.ParseEntrySelector(arguments[0])
			if err != nil {
				return err
			}
			if len(arguments) == 2 && outputDirectory != "" {
				return console.NewUsageError("--output writes every item; redirect standard output to save ITEM")
			}
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				decision, err := selector.FetchDecision(ctx, cluster, false)
				switch {
				case err != nil:
					return err
				case len(arguments) == 2:
					return printEvidenceItem(ctx, app, cluster, decision, arguments[1])
				case outputDirectory != "":
					return writeEvidence(ctx, app, cluster, decision, outputDirectory)
				}
				manifest, err := cluster.GetManifest(ctx, decision)
				if err != nil {
					return err
				}
				return printManifest(app, decision, manifest, nil)
			})
		},
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	command.Flags().StringVar(&outputDirectory, "output", "", "write the items and their attestations into `DIRECTORY`, which must be new or empty")
	return command
}

func printEvidenceItem(ctx context.Context, app *console.Application, cluster *client.Client, decision *verify.Decision, name string) error {
	content, err := cluster.GetItem(ctx, decision, name)
	if err != nil {
		return err
	}
	if app.JSONOutput {
		return app.PrintJSON(map[string]any{"index": decision.Index, "name": name, "content": content})
	}
	if file, isFile := app.Stdout.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		if !utf8.Valid(content) {
			return fmt.Errorf("item %q is binary: redirect standard output to a file", name)
		}
		content = []byte(console.EscapeLines(string(content), ""))
	}
	_, err = app.Stdout.Write(content)
	return err
}

func writeEvidence(ctx context.Context, app *console.Application, cluster *client.Client, decision *verify.Decision, directory string) error {
	// The submitter chose the item names, so they must not replace the user's files.
	existing, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(existing) > 0 {
		return fmt.Errorf("--output directory %s is not empty", directory)
	}
	evidence, err := cluster.GetBundle(ctx, decision)
	if err != nil {
		return err
	}
	paths, err := client.WriteEvidenceFiles(directory, evidence)
	if err != nil {
		return err
	}
	for index, fileName := range paths {
		paths[index] = filepath.Join(directory, fileName)
	}
	return printManifest(app, decision, evidence.Manifest, paths)
}

// printManifest lists the items, with the files that hold them unless paths is nil.
func printManifest(app *console.Application, decision *verify.Decision, manifest *pb.Manifest, paths []string) error {
	reports := make([]evidenceItemReport, len(manifest.GetItems()))
	for index, item := range manifest.GetItems() {
		attestation := item.GetAttestation()
		reports[index] = evidenceItemReport{
			Name: item.GetName(), Kind: item.GetKind(), Size: item.GetSize(), Digest: fmt.Sprintf("sha256:%x", item.GetDigest()),
			Attestor: attestation.GetAttestor(), Resource: attestation.GetResource(), IssuedAtMs: attestation.GetIssuedAtMs(), DependsOn: attestation.GetDependsOn(),
		}
		if paths != nil {
			reports[index].File = paths[index]
		}
	}
	if app.JSONOutput {
		return app.PrintJSON(map[string]any{"index": decision.Index, "items": reports})
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	lastColumn := "DIGEST"
	if paths != nil {
		lastColumn = "FILE"
	}
	fmt.Fprintln(table, "ITEM\tNAME\tKIND\tBYTES\tATTESTOR\t"+lastColumn)
	for index, report := range reports {
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\t%s\n", index+1, console.EscapeText(report.Name), console.EscapeText(report.Kind), report.Size,
			console.EscapeText(cmp.Or(report.Attestor, "-")), console.EscapeText(cmp.Or(report.File, report.Digest)))
	}
	return table.Flush()
}
