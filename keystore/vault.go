package keystore

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	vault "github.com/hashicorp/vault/api"
	"github.com/hashicorp/vault/api/cliconfig"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/signing"
)

// The types and headers of the PEM blocks.
const (
	// vaultKeyType has the public key as its body.
	vaultKeyType = "DECLOG VAULT KEY"
	// encryptedKeyType has Vault's ciphertext of the Ed25519 seed as its body.
	encryptedKeyType = "DECLOG VAULT ENCRYPTED KEY"

	transitKeyHeader = "Transit-Key"
	versionHeader    = "Version"
	publicKeyHeader  = "Public-Key"
)

const vaultTimeout = 10 * time.Second

var transitKeyPattern = regexp.MustCompile(`^(\w[\w.-]*(?:/\w[\w.-]*)*)/(\w[\w.-]*)$`)

// transitKey is a key of Vault's Transit engine. The server and the token come from the environment,
// as for the vault command, and never from a key file: a file from elsewhere must not choose who gets the token.
type transitKey struct {
	mount, name string
	getClient   func() (*vault.Client, error)
}

func parseTransitKey(reference string) (*transitKey, error) {
	match := transitKeyPattern.FindStringSubmatch(reference)
	if match == nil {
		return nil, fmt.Errorf("the Transit key is %q, expected MOUNT/NAME, such as transit/operator", reference)
	}
	return &transitKey{mount: match[1], name: match[2], getClient: sync.OnceValues(func() (*vault.Client, error) {
		if os.Getenv(vault.EnvVaultAddress) == "" {
			return nil, errors.New("the variable is not set")
		}
		return vault.NewClient(nil)
	})}, nil
}

func (k *transitKey) describe() string {
	return fmt.Sprintf("Vault at VAULT_ADDR=%q, key %s/%s", os.Getenv(vault.EnvVaultAddress), k.mount, k.name)
}

// call writes parameters to the key's endpoint for operation, or reads that if they are nil, and decodes the answer.
func (k *transitKey) call(ctx context.Context, operation string, parameters map[string]any, answer any) error {
	client, err := k.getClient()
	if err != nil {
		return err
	}
	// The token file is read for each call, because Vault Agent replaces it before the token expires.
	if os.Getenv(vault.EnvVaultToken) == "" {
		helper, err := cliconfig.DefaultTokenHelper()
		if err != nil {
			return fmt.Errorf("VAULT_TOKEN is not set: %w", err)
		}
		token, err := helper.Get()
		if err != nil {
			return fmt.Errorf("VAULT_TOKEN is not set: %w", err)
		}
		client.SetToken(strings.TrimSpace(token))
	}
	ctx, cancel := limitCall(ctx, vaultTimeout)
	defer cancel()
	var secret *vault.Secret
	if path := k.mount + "/" + operation + "/" + k.name; parameters == nil {
		secret, err = client.Logical().ReadWithContext(ctx, path)
	} else {
		secret, err = client.Logical().WriteWithContext(ctx, path, parameters)
	}
	if refusal, isRefusal := errors.AsType[*vault.ResponseError](err); isRefusal {
		cause := strings.Join(strings.Fields(strings.Join(refusal.Errors, "; ")), " ")
		return fmt.Errorf("%s was refused with status %d: %s", operation, refusal.StatusCode, cause)
	} else if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if secret == nil {
		return errors.New("the key does not exist")
	}
	encoded, err := json.Marshal(secret.Data)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, answer)
}

func (k *transitKey) wrapError(err error) error { return &SignerError{Signer: k.describe(), Err: err} }

func (k *transitKey) signMessage(ctx context.Context, version int, message []byte) ([]byte, error) {
	var answer struct{ Signature string }
	if err := k.call(ctx, "sign", map[string]any{"input": message, "key_version": version}, &answer); err != nil {
		return nil, err
	}
	return base64.StdEncoding.DecodeString(strings.TrimPrefix(answer.Signature, fmt.Sprintf("vault:v%d:", version)))
}

func parseVaultFile(block *pem.Block) (*File, error) {
	key, err := parseTransitKey(block.Headers[transitKeyHeader])
	if err != nil {
		return nil, err
	}
	version, err := strconv.Atoi(block.Headers[versionHeader])
	if err != nil || version < 1 {
		return nil, fmt.Errorf("%s is %q, expected a positive integer", versionHeader, block.Headers[versionHeader])
	}
	return &File{PublicKey: block.Bytes, external: &externalKey{
		publicKey: block.Bytes, describe: key.describe, timeout: vaultTimeout,
		sign: func(ctx context.Context, message []byte) ([]byte, error) {
			return key.signMessage(ctx, version, message)
		},
	}}, nil
}

// CreateVaultFile writes a new key file for the latest version of the Transit key MOUNT/NAME,
// once Vault has signed with it. The file keeps that version if the key is rotated.
func CreateVaultFile(ctx context.Context, path, reference string) (signing.Key, error) {
	key, err := parseTransitKey(reference)
	if err != nil {
		return nil, err
	}
	var answer struct {
		Type          string
		Derived       bool
		LatestVersion int `json:"latest_version"`
		Keys          map[int]json.RawMessage
	}
	if err := key.call(ctx, "keys", nil, &answer); err != nil {
		return nil, key.wrapError(err)
	}
	if answer.Type != "ed25519" || answer.Derived {
		return nil, key.wrapError(fmt.Errorf("has type=%s and derived=%t, expected ed25519 and false", answer.Type, answer.Derived))
	}
	var latest struct {
		PublicKey []byte `json:"public_key"`
	}
	if err := json.Unmarshal(answer.Keys[answer.LatestVersion], &latest); err != nil {
		return nil, key.wrapError(err)
	}
	content := pem.EncodeToMemory(&pem.Block{Type: vaultKeyType, Bytes: latest.PublicKey, Headers: map[string]string{
		transitKeyHeader: reference, versionHeader: strconv.Itoa(answer.LatestVersion),
	}})
	file, err := parseContent(path, content)
	if err == nil {
		err = file.testSigner(ctx)
	}
	if err != nil {
		return nil, err
	}
	return file.external, durable.CreateFile(path, content, 0o600)
}

func parseEncryptedFile(block *pem.Block) (*File, error) {
	key, err := parseTransitKey(block.Headers[transitKeyHeader])
	if err != nil {
		return nil, err
	}
	publicKey, err := base64.StdEncoding.DecodeString(block.Headers[publicKeyHeader])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", publicKeyHeader, err)
	}
	return &File{PublicKey: publicKey, load: func(ctx context.Context) (signing.PrivateKey, error) {
		var answer struct{ Plaintext []byte }
		if err := key.call(ctx, "decrypt", map[string]any{"ciphertext": string(block.Bytes)}, &answer); err != nil {
			return nil, key.wrapError(err)
		}
		if len(answer.Plaintext) != len(signing.Digest{}) {
			return nil, fmt.Errorf("the decrypted key has %d bytes, expected 32", len(answer.Plaintext))
		}
		return signing.DeriveKey(signing.Digest(answer.Plaintext)), nil
	}}, nil
}

// CreateEncryptedFile writes privateKey to a new key file, encrypted by the Transit key MOUNT/NAME,
// once Vault has decrypted it again.
func CreateEncryptedFile(ctx context.Context, path, reference string, privateKey signing.PrivateKey) error {
	key, err := parseTransitKey(reference)
	if err != nil {
		return err
	}
	var answer struct{ Ciphertext string }
	seed := []byte(privateKey[:len(signing.Digest{})])
	if err := key.call(ctx, "encrypt", map[string]any{"plaintext": seed}, &answer); err != nil {
		return key.wrapError(err)
	}
	content := pem.EncodeToMemory(&pem.Block{Type: encryptedKeyType, Bytes: []byte(answer.Ciphertext), Headers: map[string]string{
		transitKeyHeader: reference, publicKeyHeader: base64.StdEncoding.EncodeToString(privateKey.GetPublicKey()),
	}})
	file, err := parseContent(path, content)
	if err == nil {
		_, err = file.LoadPrivateKey(ctx)
	}
	if err != nil {
		return err
	}
	return durable.CreateFile(path, content, 0o600)
}
