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
	"github.com/pilgrim-cloud/declog/keystore"
	"github.com/pilgrim-cloud/declog/signing"
)

func NewKeygenCommand(app *console.Application) *cobra.Command {
	var certificatePath string
	var source keySource
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Create a key for a client, an attestor, an operator or a validator",
		Long: `Write a new Ed25519 private key to FILE, which must not exist, and print its public key in the base64 form of genesis.
Also write a blank safety file to watermarks/ beside it, which a validator needs for its first start. A copy of that file has no effect; other keys do not need it.
With --ssh-key or --vault-key, FILE only names a key that stays in ssh-agent or Vault. With --encrypt-with, it holds the new key encrypted.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if certificatePath != "" && filepath.Clean(certificatePath) == filepath.Clean(arguments[0]) {
				return console.NewUsageError("--tls-certificate names the key file %s", arguments[0])
			}
			if err := durable.CheckReplaceable(certificatePath); err != nil {
				return fmt.Errorf("--tls-certificate: %w", err)
			}
			key, err := source.createKeyFile(command, arguments[0])
			if err != nil {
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
			_, err = fmt.Fprintln(app.Stdout, publicKey)
			return err
		},
	}
	command.Flags().StringVar(&certificatePath, "tls-certificate", "", "also write a self-signed certificate to `OUT`, for curl and gRPC clients")
	command.Flags().StringVar(&source.sshKeyPath, "ssh-key", "", "sign through ssh-agent, with the OpenSSH public key in `KEY.pub`")
	command.Flags().StringVar(&source.vaultKey, "vault-key", "", "sign through Vault, with the Transit key `MOUNT/NAME` of type ed25519")
	command.Flags().StringVar(&source.encryptionKey, "encrypt-with", "", "encrypt the new key with Vault's Transit key `MOUNT/NAME`")
	command.MarkFlagsMutuallyExclusive("ssh-key", "vault-key", "encrypt-with")
	return command
}

type keySource struct{ sshKeyPath, vaultKey, encryptionKey string }

// createKeyFile asks which flag is present, so that an unset shell variable cannot result in an unencrypted key.
func (s keySource) createKeyFile(command *cobra.Command, path string) (signing.Key, error) {
	ctx, key := command.Context(), signing.GenerateKey()
	var err error
	switch flags := command.Flags(); {
	case flags.Changed("ssh-key"):
		return keystore.CreateSSHFile(ctx, path, s.sshKeyPath)
	case flags.Changed("vault-key"):
		return keystore.CreateVaultFile(ctx, path, s.vaultKey)
	case flags.Changed("encrypt-with"):
		err = keystore.CreateEncryptedFile(ctx, path, s.encryptionKey, key)
	default:
		err = signing.WriteKeyFile(path, key)
	}
	if err != nil {
		return nil, fmt.Errorf("write key: %w", err)
	}
	_, err = (&node.Config{KeyFile: path}).CreateBlankSafetyFile(key)
	return key, err
}

func writeTLSCertificate(path string, key signing.Key) error {
	certificate, err := identity.NewCertificate(key)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
