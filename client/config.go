package client

import (
	"fmt"
	"path/filepath"

	"github.com/pilgrim-cloud/declog/internal/tomlfile"
)

// Config is the content of client.toml.
type Config struct {
	// Genesis is the path of the genesis file, the client's only trust root.
	Genesis string `toml:"genesis"`
	// Client is the client's name in genesis.
	Client string `toml:"client"`
	// KeyFile is the path of the client's private key.
	KeyFile string `toml:"key_file"`
	// Endpoints holds the host:port of the validators' APIs. If it is empty, Open uses the addresses in genesis.
	Endpoints []string `toml:"endpoints"`
	// Attestors holds the host:port of each attestor that CollectEvidence may call, by its registered name.
	Attestors map[string]string `toml:"attestors,omitempty"`
	// EmergencyDirectory, unless it is empty, lets a gate or gateway accept emergency authorizations. See package
	// emergency. Open then signs nothing, so a failure of the key's signer is reported as that of a connection.
	EmergencyDirectory string `toml:"emergency_directory,omitempty"`
	// RacesConnections dials another validator after each 150 ms without a connection, as the CLI does, instead of after 1 to 2 s. It is off by default because
	// many clients would multiply the handshakes of an overloaded cluster. Set it in a short-lived program. See journal/decisions/status.md.
	RacesConnections bool `toml:"-"`
}

// ReadConfig reads a configuration file, and resolves the paths in it against the file's directory.
func ReadConfig(path string) (Config, error) {
	var config Config
	if err := tomlfile.Read(path, &config); err != nil {
		return Config{}, err
	}
	for _, field := range [][2]string{{"genesis", config.Genesis}, {"client", config.Client}, {"key_file", config.KeyFile}} {
		if field[1] == "" {
			return Config{}, fmt.Errorf("%s: key %q is missing or empty", path, field[0])
		}
	}
	config.Genesis, config.KeyFile = resolvePath(path, config.Genesis), resolvePath(path, config.KeyFile)
	if config.EmergencyDirectory != "" {
		config.EmergencyDirectory = resolvePath(path, config.EmergencyDirectory)
	}
	return config, nil
}

// WriteConfig stores config. Its paths must be absolute or relative to the directory of path.
func WriteConfig(path string, config Config) error { return tomlfile.Write(path, config) }

// resolvePath interprets a path that the file at sourcePath contains.
func resolvePath(sourcePath, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(sourcePath), path)
}
