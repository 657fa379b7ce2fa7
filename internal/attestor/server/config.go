package server

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/keystore"
	"github.com/pilgrim-cloud/declog/signing"
)

const defaultTimeoutSeconds, maxTimeoutSeconds = 60, 3600

// Config is the content of attestor.toml.
type Config struct {
	// KeyDirectory holds NAME.key for each attestor that the server acts as.
	KeyDirectory string `toml:"key_directory"`
	// TimeoutSeconds limits the time in which the sources must answer one request.
	TimeoutSeconds float64 `toml:"timeout_seconds,omitempty"`
	source.Config
}

// ReadConfig reads a configuration file. Its paths are relative to its directory.
func ReadConfig(path string) (Config, error) {
	config := Config{Config: source.Config{Directory: filepath.Dir(path)}}
	if err := tomlfile.Read(path, &config); err != nil {
		return Config{}, err
	}
	if config.KeyDirectory == "" {
		return Config{}, fmt.Errorf("%s: key \"key_directory\" is missing or empty", path)
	}
	return config, nil
}

func readKeys(ctx context.Context, directory string) (map[string]signing.Key, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("key_directory: %w", err)
	}
	keys := map[string]signing.Key{}
	for _, entry := range entries {
		if name, isKey := strings.CutSuffix(entry.Name(), ".key"); isKey {
			if keys[name], err = keystore.Open(ctx, filepath.Join(directory, entry.Name())); err != nil {
				return nil, err
			}
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("key_directory %s has no file NAME.key", directory)
	}
	return keys, nil
}

func checkRegistration(log *genesis.Log, name string, key signing.Key) error {
	if registered := log.FindAttestorKey(name); registered == nil || !bytes.Equal(registered.Bytes, key.GetPublicKey()) {
		return fmt.Errorf("%s.key is not the registered key of an attestor %q", name, name)
	}
	return nil
}
