package governcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// inheritedFlags state what a profile otherwise inherits from the previous one.
var inheritedFlags = []string{"delta", "epsilon", "max-lineage-share", "max-rejection-share", "min-endorsement-share", "no-panels"}

// logHistory reads what new profiles need from earlier entries.
type logHistory struct {
	cluster    *client.Client
	configPath string
}

// completeRecalibration checks the votes against the logged samples, and finds the profiles from which the domains without one inherit.
func (h logHistory) completeRecalibration(ctx context.Context, recalibration *calibration.Recalibration, votes *calibration.Votes, flags *pflag.FlagSet) error {
	before := recalibration.Before
	recalibration.Earlier, recalibration.SampleSecrets = map[string]*pb.Profile{}, map[string][][]byte{}
	for _, name := range votes.ListDomains() {
		domain := recalibration.After.FindDomain(name)
		if before.Sequence == 0 || before.FindDomain(name) == nil { // No entry has drawn a sample or removed a profile.
			continue
		}
		if domain.IsObserved || votes.HasSampledCases(name) {
			if err := h.checkSample(ctx, recalibration, votes, name); err != nil {
				return err
			}
		}
		if !recalibration.LacksProfile(name) {
			continue
		}
		err := h.checkReaderRole(before)
		if err == nil {
			recalibration.Earlier[name], err = collection.FindLastProfile(ctx, h.cluster.Search, before, name)
		}
		if unstated := slices.DeleteFunc(slices.Clone(inheritedFlags), flags.Changed); err != nil && len(unstated) > 0 {
			return fmt.Errorf("cannot read the last profile of domain %q, whose settings the new one inherits: %w; to do without it, pass the flags %q", name, err, unstated)
		}
	}
	return nil
}

// checkSample returns an error if the domain has a sample, and votes are not those that the log holds for it.
// Otherwise it adds the sample's secrets to recalibration.
func (h logHistory) checkSample(ctx context.Context, recalibration *calibration.Recalibration, votes *calibration.Votes, domain string) error {
	before, after := recalibration.Before, recalibration.After
	if err := h.checkReaderRole(before); err != nil {
		return fmt.Errorf("cannot compare the votes with the sample of domain %q: %w", domain, err)
	}
	sample, err := collection.ReadSample(ctx, h.cluster.Search, before, domain, collection.GetSecretDirectory(h.configPath))
	if errors.Is(err, collection.ErrNoSample) && !votes.HasSampledCases(domain) {
		return nil
	} else if err != nil {
		return err
	}
	text, _, err := sample.FormatVotes(ctx, h.cluster)
	var logged *calibration.Votes
	if err == nil {
		logged, err = calibration.ReadVotesForChange(bytes.NewReader(text), after.Validators, listDepartedNames(before, after)...)
	}
	if err == nil {
		err = votes.CheckSameVotes(logged, domain)
	}
	if err != nil {
		return fmt.Errorf("the votes are not those of the logged sample of domain %q: %w; write them with 'declog sample votes', or add --end-observation to install the votes of other cases", domain, err)
	}
	recalibration.SampleSecrets[domain] = sample.Secrets
	return nil
}

// addSampleSecrets gives each draw the hash of a new secret, and writes the secret's path to output.
func (h logHistory) addSampleSecrets(output io.Writer, operations []*pb.Operation) (err error) {
	secrets := collection.GetSecretDirectory(h.configPath)
	for _, operation := range operations {
		if draw := operation.GetDrawSample(); draw != nil {
			if draw.SecretHash, err = secrets.CreateSecret(); err != nil {
				return err
			}
			fmt.Fprintf(output, "The sample of domain %q needs %s. Back it up, and keep it from the validators.\n",
				draw.GetDomain(), secrets.GetPath(draw.GetSecretHash()))
		}
	}
	return nil
}

// checkReaderRole guards the searches, which without that role would silently omit the operators' entries.
func (h logHistory) checkReaderRole(log *genesis.Log) error {
	config, err := client.ReadConfig(h.configPath)
	if err != nil {
		return err
	}
	key, err := keystore.ReadFile(config.KeyFile)
	if err == nil && !log.FindClientByKey(key.PublicKey).HasRole(pb.Role_ROLE_READER) {
		return fmt.Errorf("the client of %s lacks the reader role", h.configPath)
	}
	return err
}
