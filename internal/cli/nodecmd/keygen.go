package nodecmd

import (
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/signing"
)

func NewKeygenCommand(app *console.Application) *cobra.Command {
	var certificatePath string
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Create a key for a client, an attestor, an operator or a validator",
		Long: `Write a new Ed25519 private key to FILE, which must not exist, and print its public key in the base64 form of genesis.
Also write a blank safety file to watermarks/ beside it, which a validator needs for its first start. A copy of that file has no effect; other keys do not need it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			if certificatePath != "" && filepath.Clean(certificatePath) == filepath.Clean(arguments[0]) {
				return console.NewUsageError("--tls-certificate names the key file %s", arguments[0])
			}
			if err := durable.CheckReplaceable(certificatePath); err != nil {
				return fmt.Errorf("--tls-certificate: %w", err)
			}
			key := signing.GenerateKey()
			if err := signing.WriteKeyFile(arguments[0], key); err != nil {
				return fmt.Errorf("write key: %w", err)
			}
			if _, err := (&node.Config{KeyFile: arguments[0]}).CreateBlankSafetyFile(key); err != nil {
				return err
			}
			if certificatePath != "" {
				if err := writeTLSCertificate(certificatePath, key); err != nil {
					return err
				}
			}
			publicKey := base64.StdEncoding.EncodeToString(key.GetPublicKey())
			if app.JSONOutput {
				return app.PrintJSON(map[string]string{"key_file": arguments[0], "public_key": publicKey})
			}
			_, err := fmt.Fprintln(app.Stdout, publicKey)
			return err
		},
	}
	command.Flags().StringVar(&certificatePath, "tls-certificate", "", "also write a self-signed certificate to `OUT`, for curl and gRPC clients")
	return command
}

func writeTLSCertificate(path string, key signing.PrivateKey) error {
	certificate, err := identity.NewCertificate(key)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
