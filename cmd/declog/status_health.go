package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/health"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// selectReference returns the status of the ready validator with the median height, or nil if none is ready.
func (r *statusReport) selectReference() *pb.GetStatusResponse {
	ready := slices.DeleteFunc(slices.Clone(r.Validators), func(validator validatorStatus) bool { return !validator.Ready })
	if len(ready) == 0 {
		return nil
	}
	slices.SortStableFunc(ready, func(a, b validatorStatus) int { return cmp.Compare(a.Height, b.Height) })
	return ready[len(ready)/2].response
}

func (r *statusReport) addHealth(ctx context.Context, cluster *client.Client) {
	reference := r.selectReference()
	if r.Drift = listDriftStatuses(reference); reference == nil {
		return
	}
	for index, validator := range r.Validators {
		if validator.Error == "" {
			r.Validators[index].LagBlocks = reference.GetHeight() - min(validator.Height, reference.GetHeight())
		}
	}
	r.Leader, r.Term, r.LeastRedundancy = reference.GetLeader(), reference.GetTerm(), convertArchiveStatus(reference.GetArchive()).LeastRedundancy
	state, err := cluster.GetGovernance(ctx)
	if err != nil {
		r.HealthError = fmt.Sprintf("read the configuration in force: %v", err)
		return
	}
	r.Report = health.Assess(state, reference)
}

func (r *statusReport) writeSummary(output io.Writer) {
	if r.Report != nil {
		fmt.Fprintf(output, "Leader %s in term %d; ordering tolerates %d more unresponsive validators\n", escapeText(r.Leader), r.Term, r.QuorumMargin)
	} else if r.HealthError != "" {
		fmt.Fprintf(output, "Leader %s in term %d; health is unknown: %s\n", escapeText(r.Leader), r.Term, escapeText(r.HealthError))
	}
	if r.LeastRedundancy != nil {
		fmt.Fprintf(output, "The least redundant data tolerates %d more lost shards\n", *r.LeastRedundancy)
	}
}

func (r *statusReport) writeHealth(table io.Writer) {
	if r.Report == nil {
		return
	}
	fmt.Fprintln(table, "\nLINEAGE\tSTATE\tRESPONSIVE\tQUARANTINED")
	for _, lineage := range r.Lineages {
		fmt.Fprintf(table, "%s\t%s\t%d of %d\t%d\n", escapeText(lineage.Name), lineage.State, lineage.ResponsiveCount, lineage.ValidatorCount, lineage.QuarantinedCount)
	}
	fmt.Fprintln(table, "\nDOMAIN\tSTATE\tTHRESHOLD\tMARGIN\tPROFILE EXPIRES\tEVIDENCE OF DRIFT")
	for _, domain := range r.Domains {
		state, profile := domain.State, "-\t-\t-"
		if state == health.DomainBlocked && len(domain.BlockingLineages) > 0 {
			state += " by " + escapeText(strings.Join(domain.BlockingLineages, ", "))
		}
		if domain.TotalWeight > 0 {
			expiry := time.UnixMilli(domain.ProfileExpiresAtMs).UTC().Format(time.RFC3339)
			profile = fmt.Sprintf("%d of %d\t%+d\t%s", domain.Threshold, domain.TotalWeight, domain.Margin, expiry)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", escapeText(domain.Name), state, profile, describeDrift(r.Drift, domain.Name))
	}
}
