package main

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

// certificateFlags are the flags of the commands that receive a decision.
type certificateFlags struct {
	outputPath string
	full       bool
	// evidence is the bundle of the decision, if the command has submitted it.
	evidence *bundle.Bundle
}

func (f *certificateFlags) addOutputFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.outputPath, "certificate", "", "write the certificate to `OUT`")
}

func (f *certificateFlags) addFlags(command *cobra.Command) {
	f.addOutputFlag(command)
	command.Flags().BoolVar(&f.full, "full", false, "fetch and verify the full certificate, with signed ballots and evidence")
}

// checkOutputPath catches a mistyped path before a proposal is sent.
func (f *certificateFlags) checkOutputPath() error {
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

// deliverDecision completes and stores the certificate as the flags ask. It prints the decision even if that fails.
func (f *certificateFlags) deliverDecision(ctx context.Context, app *application, cluster *client.Client, decision *verify.Decision) error {
	if f.full {
		complete, err := cluster.GetFullCertificate(ctx, decision)
		if err != nil {
			return errors.Join(app.printDecision(decision), fmt.Errorf("fetch the full certificate: %w", err))
		}
		decision = complete
	}
	var writeErr error
	if f.outputPath != "" {
		writeErr = verify.WriteCertificateFile(f.outputPath, decision.Certificate)
	}
	report := audit.BuildReport(decision)
	if f.evidence != nil {
		report.Objections = audit.ListObjections(decision, f.evidence)
		report.AddRationale(ctx, cluster, decision)
	}
	return errors.Join(app.printReport(decision, report), writeErr)
}
