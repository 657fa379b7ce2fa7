package console

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

// CertificateFlags are the flags of the commands that receive a decision.
type CertificateFlags struct {
	outputPath string
	Full       bool
	// Evidence is the bundle of the decision, if the command has submitted it.
	Evidence *bundle.Bundle
}

func (f *CertificateFlags) AddOutputFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.outputPath, "certificate", "", "write the certificate to `OUT`")
}

func (f *CertificateFlags) AddFlags(command *cobra.Command) {
	f.AddOutputFlag(command)
	command.Flags().BoolVar(&f.Full, "full", false, "fetch and verify the full certificate, with signed ballots and evidence")
}

// HasOutputPath reports whether --certificate is set.
func (f *CertificateFlags) HasOutputPath() bool { return f.outputPath != "" }

// CheckOutputPath catches a mistyped path before a proposal is sent.
func (f *CertificateFlags) CheckOutputPath() error {
	if f.outputPath == "" {
		return nil
	}
	if info, err := os.Stat(f.outputPath); err == nil && info.IsDir() {
		return fmt.Errorf("--certificate %s is a directory, expected a file", f.outputPath)
	}
	if _, err := os.Stat(filepath.Dir(f.outputPath)); err != nil {
		return fmt.Errorf("--certificate: %w", err)
	}
	return nil
}

// DeliverDecision completes and stores the certificate as the flags ask. It prints the decision even if that fails.
func (f *CertificateFlags) DeliverDecision(ctx context.Context, app *Application, cluster *client.Client, decision *verify.Decision) error {
	if f.Full {
		complete, err := cluster.GetFullCertificate(ctx, decision)
		if err != nil {
			return errors.Join(app.PrintDecision(decision), fmt.Errorf("fetch the full certificate: %w", err))
		}
		decision = complete
	}
	var writeErr error
	if f.outputPath != "" {
		writeErr = verify.WriteCertificateFile(f.outputPath, decision.Certificate)
	}
	report := audit.BuildReport(decision)
	if f.Evidence != nil {
		report.Objections = audit.ListObjections(decision, f.Evidence)
		report.AddRationale(ctx, cluster, decision)
	}
	return errors.Join(app.PrintReport(decision, report), writeErr)
}
