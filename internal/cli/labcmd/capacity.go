package labcmd

import (
	"fmt"
	"math"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/capacity"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

const maxRetentionDays, maxPrice = 36_500, 1_000_000

func NewCapacityCommand(app *console.Application) *cobra.Command {
	var options capacity.Options
	var shapeName, bundleSize string
	var retentionDays int
	var cold objectstore.S3Config
	prices := &options.Prices
	priceFlags := []struct {
		price        *float64
		name         string
		defaultPrice float64
		subject      string
	}{
		{&prices.Storage, "storage-price", 0.021, "1 GB of object storage for a month"},
		{&prices.ColdStorage, "cold-storage-price", 0.004, "1 GB of the cold class for a month"},
		{&prices.Retrieval, "retrieval-price", 0.03, "reading 1 GB from the cold class"},
		{&prices.Write, "write-price", 0.005, "1,000 writes or listings"},
		{&prices.Read, "read-price", 0.0004, "1,000 reads"},
		{&prices.ColdRead, "cold-read-price", 0.01, "1,000 reads from the cold class"},
		{&prices.Transition, "transition-price", 0.02, "moving 1,000 objects to the cold class"},
	}
	command := &cobra.Command{
		Use:     "capacity [--rate R] [--bundle-size S] [--validators N]",
		Short:   "Estimate the disk, object storage and network that a steady load needs",
		Long:    "Encode, order, store and compress a sample of generated proposals as a validator does, and scale the measured bytes.",
		Example: "  declog capacity --rate 2000 --bundle-size 50kB --validators 64 --readers 28",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := console.CheckValidatorCount("--validators", options.ValidatorCount); err != nil {
				return err
			}
			if !command.Flags().Changed("readers") {
				options.ReaderCount = options.ValidatorCount
			}
			if options.Shape, err = workload.ParseShape(shapeName); err != nil {
				return &console.ExitError{Code: console.ExitUsage, Err: err}
			}
			if command.Flags().Changed("bundle-size") {
				limit := genesis.NewDefaultParameters().GetMaxBundleBytes()
				if options.BundleBytes, err = humanize.ParseBytes(bundleSize); err != nil || options.BundleBytes == 0 || options.BundleBytes > limit {
					return console.NewUsageError("--bundle-size is %q, expected a size such as 50kB, up to %s", bundleSize, humanize.IBytes(limit))
				}
			}
			switch {
			case !(options.Rate >= capacity.MinRate && options.Rate <= capacity.MaxRate):
				return console.NewUsageError("--rate is %v, expected %v to %v", options.Rate, capacity.MinRate, capacity.MaxRate)
			case options.ReaderCount < 1 || options.ReaderCount > options.ValidatorCount:
				return console.NewUsageError("--readers is %d, expected 1 to %d", options.ReaderCount, options.ValidatorCount)
			case options.RationaleBytes > rationale.MaxTextBytes:
				return console.NewUsageError("--rationale-bytes is %d, expected at most %d", options.RationaleBytes, rationale.MaxTextBytes)
			case cold.ColdAfterDays < 0 || cold.ColdAfterDays > objectstore.MaxColdDays:
				return console.NewUsageError("--cold-after-days is %d, expected 0 to %d", cold.ColdAfterDays,
					objectstore.MaxColdDays)
			case cold.ColdScrubDays < 1 || cold.ColdScrubDays > objectstore.MaxColdDays:
				return console.NewUsageError("--cold-scrub-days is %d, expected 1 to %d", cold.ColdScrubDays,
					objectstore.MaxColdDays)
			case command.Flags().Changed("cold-scrub-days") && cold.ColdAfterDays == 0:
				return console.NewUsageError("--cold-scrub-days needs --cold-after-days")
			case command.Flags().Changed("retention-days") && (retentionDays < 1 || retentionDays > maxRetentionDays):
				return console.NewUsageError("--retention-days is %d, expected 1 to %d", retentionDays, maxRetentionDays)
			}
			for _, flag := range priceFlags {
				if !(*flag.price >= 0 && *flag.price <= maxPrice) {
					return console.NewUsageError("--%s is %v, expected 0 to %d", flag.name, *flag.price, maxPrice)
				}
			}
			options.ColdAge, options.ColdScrubInterval = cold.GetColdSchedule()
			options.Retention = time.Duration(retentionDays) * 24 * time.Hour
			estimate, err := capacity.Measure(options)
			if err != nil {
				return err
			}
			return printCapacity(app, options, estimate)
		},
	}
	flags := command.Flags()
	flags.Float64Var(&options.Rate, "rate", 2000, "mean decisions per second")
	flags.IntVar(&options.ValidatorCount, "validators", 64, "number of validators")
	flags.IntVar(&options.ReaderCount, "readers", 0, "`NUMBER` of validators that receive each bundle, such as a panel (default: all)")
	flags.StringVar(&shapeName, "workload", "typical", "how the bundles compress: typical, incompressible or small")
	flags.StringVar(&bundleSize, "bundle-size", "", "mean `SIZE` of a bundle before compression (default: that of the workload)")
	flags.IntVar(&retentionDays, "retention-days", 0, "retention period in `DAYS` (default: three years)")
	flags.Uint64Var(&options.RationaleBytes, "rationale-bytes", 400, "mean `LENGTH` of the text with each vote")
	flags.IntVar(&cold.ColdAfterDays, "cold-after-days", 0,
		"`DAYS` after which shards move to the cold class (default: never)")
	flags.IntVar(&cold.ColdScrubDays, "cold-scrub-days", objectstore.DefaultColdScrubDays,
		"`DAYS` between two reads of a cold shard")
	for _, flag := range priceFlags {
		flags.Float64Var(flag.price, flag.name, flag.defaultPrice, "`PRICE` of "+flag.subject)
	}
	return command
}

func printCapacity(app *console.Application, options capacity.Options, e *capacity.Estimate) error {
	if app.JSONOutput {
		return app.PrintJSON(e)
	}
	formatBytes := func(size float64) string { return humanize.SIWithDigits(size, 1, "B") }
	formatRate := func(bytesPerSecond float64) string { return humanize.SIWithDigits(8*bytesPerSecond, 1, "bit/s") }
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%v decisions per second on %d validators, with bundles of %s that compress to %s\n",
		options.Rate, options.ValidatorCount, formatBytes(e.BundleBytes), formatBytes(e.CompressedBytes))
	fmt.Fprintf(table, "\nPer decision, over all validators\n  sent\t%s\n  written to disk\t%s\n  sealed\t%s\n",
		formatBytes(e.NetworkBytes), formatBytes(e.HotBytes), formatBytes(e.SealedBytes))
	fmt.Fprintf(table, "\nEach validator\n  sends\t%s, as the leader %s\n  receives\t%s\n  writes to disk\t%s/s\n  hot_window_bytes\tat least %s\n  writes to its object store\t%s/s\n  object storage\t%s\n",
		formatRate(e.SentBytesPerSecond), formatRate(e.LeaderSentBytesPerSecond), formatRate(e.ReceivedBytesPerSecond),
		formatBytes(e.DiskBytesPerSecond), formatBytes(e.HotWindowBytes), formatBytes(e.ObjectBytesPerSecond), formatBytes(e.ObjectBytes))
	fmt.Fprintf(table, "\nAfter %.0f days, the retention period and its margin\n  entries\t%s\n  object storage of the cluster\t%s\n",
		e.RetentionDays, humanize.Comma(int64(math.Round(e.EntryCount))), formatBytes(e.ClusterObjectBytes))
	fmt.Fprint(table, "\nCost of all object stores\tin the last month\tin all\n")
	printCost := func(name string, monthly, total float64) {
		fmt.Fprintf(table, "  %s\t%s\t%s\n", name, humanize.Commaf(math.Round(monthly)),
			humanize.Commaf(math.Round(total)))
	}
	printCost("storage", e.MonthlyCost.Storage, e.TotalCost.Storage)
	printCost("retrieval", e.MonthlyCost.Retrieval, e.TotalCost.Retrieval)
	printCost("requests", e.MonthlyCost.Requests, e.TotalCost.Requests)
	printCost("sum", e.MonthlyCost.Total, e.TotalCost.Total)
	return table.Flush()
}
