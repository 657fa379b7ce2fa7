package keystore

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/signing"
)

// agentTimeout leaves a person time to confirm the signature, or to touch a token.
const agentTimeout = time.Minute

func parseSSHFile(content []byte) (*File, error) {
	sshKey, _, _, rest, err := ssh.ParseAuthorizedKey(content)
	if err != nil {
		return nil, errors.New("contains no PEM block and no OpenSSH public key")
	}
	if _, _, _, _, err := ssh.ParseAuthorizedKey(rest); err == nil {
		return nil, errors.New("contains several OpenSSH public keys, expected one")
	}
	// A FIDO key, sk-ssh-ed25519, signs a counter together with the message, which no verifier of a log accepts.
	if sshKey.Type() != ssh.KeyAlgoED25519 {
		return nil, fmt.Errorf("has an OpenSSH key of type %s, expected %s", sshKey.Type(), ssh.KeyAlgoED25519)
	}
	publicKey := sshKey.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)
	return &File{PublicKey: publicKey, external: &externalKey{
		publicKey: publicKey, timeout: agentTimeout,
		describe: func() string {
			return fmt.Sprintf("ssh-agent at SSH_AUTH_SOCK=%q, key %s", os.Getenv("SSH_AUTH_SOCK"), ssh.FingerprintSHA256(sshKey))
		},
		sign: func(ctx context.Context, message []byte) ([]byte, error) { return signWithAgent(ctx, sshKey, message) },
	}}, nil
}

// signWithAgent connects for each signature, so that a restarted agent serves the next one.
func signWithAgent(ctx context.Context, key ssh.PublicKey, message []byte) ([]byte, error) {
	socketPath := os.Getenv("SSH_AUTH_SOCK")
	if socketPath == "" {
		return nil, errors.New("the variable is not set")
	}
	connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	signature, err := agent.NewClient(connection).Sign(key, message)
	if err != nil {
		return nil, fmt.Errorf("%w; check that 'ssh-add -l' lists the key, and that its use was confirmed", err)
	}
	return signature.Blob, nil
}

// CreateSSHFile copies the OpenSSH public key at sourcePath to a new key file, once ssh-agent has signed with it.
func CreateSSHFile(ctx context.Context, path, sourcePath string) (signing.Key, error) {
	content, err := readContent(sourcePath)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(content, []byte("-----BEGIN")) {
		return nil, fmt.Errorf("%s is a PEM file, expected an OpenSSH public key, whose name ends in .pub", sourcePath)
	}
	file, err := parseContent(sourcePath, content)
	if err != nil {
		return nil, err
	}
	if err := file.testSigner(ctx); err != nil {
		return nil, err
	}
	return file.external, durable.CreateFile(path, content, 0o600)
}
