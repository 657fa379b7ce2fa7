package devnet

import (
	"cmp"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Judge describes one validator whose judge is an agent.
type Judge struct {
	Lineage string   `toml:"lineage"`
	Sources []string `toml:"sources"`
	// Zone replaces the zone that --zones assigns.
	Zone string `toml:"zone"`
	// Weight is 1 if omitted.
	Weight uint32 `toml:"weight"`
	remote.Config
}

// ReadJudges reads a TOML file with one [[judges]] table per validator.
func ReadJudges(path string) ([]Judge, error) {
	var file struct {
		Judges []Judge `toml:"judges"`
	}
	if err := tomlfile.Read(path, &file); err != nil {
		return nil, err
	}
	if len(file.Judges) == 0 {
		return nil, fmt.Errorf("%s has no [[judges]] table", path)
	}
	return file.Judges, nil
}

// applyJudges turns source into the genesis of a log that admits no simulation. It has no profiles yet.
func applyJudges(source *pb.Genesis, judges []Judge) error {
	validators := source.GetConfiguration().GetValidators()
	if len(judges) != len(validators) {
		return fmt.Errorf("there are %d judges for %d validators, expected one each", len(judges), len(validators))
	}
	source.Name, source.Simulation = "declog", false
	for index, described := range judges {
		if err := described.Validate(); err != nil {
			return fmt.Errorf("judge %d: %w", index+1, err)
		}
		validator := validators[index]
		validator.Lineage, validator.Sources, validator.JudgeVersion = described.Lineage, described.Sources, described.JudgeVersion
		validator.Weight, validator.Zone = cmp.Or(described.Weight, 1), cmp.Or(described.Zone, validator.GetZone())
	}
	return calibration.CheckCommittee(source.GetConfiguration())
}
