package node

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const decryptionRetryInterval = time.Second

// keyCache holds the private keys of a process by their public keys. Vault decrypts each key once,
// so its outage cannot stop a running validator at the end of an epoch. A nil cache holds nothing.
type keyCache map[string]signing.PrivateKey

func (c keyCache) loadKey(ctx context.Context, file *keystore.File) (signing.PrivateKey, error) {
	if key, isCached := c[string(file.PublicKey)]; isCached {
		return key, nil
	}
	key, err := file.LoadPrivateKey(ctx)
	if err == nil && c != nil {
		c[string(file.PublicKey)] = key
	}
	return key, err
}

// readKeyFiles returns key_file, and next_key_file if that exists.
func (c *Config) readKeyFiles() ([]*keystore.File, error) {
	file, err := keystore.ReadFile(c.KeyFile)
	if err != nil || c.NextKeyFile == "" {
		return []*keystore.File{file}, err
	}
	nextFile, err := keystore.ReadFile(c.NextKeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		return []*keystore.File{file}, nil
	}
	return []*keystore.File{file, nextFile}, err
}

// cacheKeys loads all keys at the start, including one that only a later epoch needs.
func (c *Config) cacheKeys(ctx context.Context) error {
	files, err := c.readKeyFiles()
	if err != nil {
		return err
	}
	c.keys = keyCache{}
	for _, file := range files {
		if _, err := c.keys.loadKey(ctx, file); err != nil {
			return err
		}
	}
	return nil
}

// awaitSigner waits before another attempt, and reports true, if err is a failure of Vault.
// After cacheKeys, that concerns only a key that was written later, and without which the validator cannot vote.
func awaitSigner(ctx context.Context, err error, logger *slog.Logger) bool {
	if _, isSignerError := errors.AsType[*keystore.SignerError](err); !isSignerError {
		return false
	}
	logger.Error("cannot decrypt the key of the new epoch; retrying", "error", err)
	select {
	case <-ctx.Done():
	case <-time.After(decryptionRetryInterval):
	}
	return true
}

// selectKey sets n.key and n.self, and returns the node's latest record. That is nil if it has yet to join.
// While peers has an unknown name, n.self is -1: the node only waits for epochs, so it is not ready before it exits.
func (n *node) selectKey() (record *pb.Validator, err error) {
	files, err := n.config.readKeyFiles()
	if err != nil {
		return nil, err
	}
	peers, selected := n.log.ListPeers(), files[0]
	for _, file := range files {
		hasKey := func(validator *pb.Validator) bool { return bytes.Equal(validator.GetPublicKey(), file.PublicKey) }
		if n.self = slices.IndexFunc(peers, hasKey); n.isPeer() {
			record, selected = peers[n.self], file
			break
		}
	}
	if record == nil {
		record = n.log.FindFormerOrCurrentValidator(selected.PublicKey)
	} else if len(n.listUnknownPeerNames()) > 0 {
		n.self = -1
	}
	n.key, err = n.config.keys.loadKey(context.Background(), selected)
	return record, err
}
