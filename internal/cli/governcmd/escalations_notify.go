package governcmd

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/notify"
)

type notifyCommand struct {
	cluster    console.ClusterFlags
	notifier   notify.Notifier
	secretPath string
	firstIndex uint64
}

func newNotifyCommand(app *console.Application) *cobra.Command {
	n := &notifyCommand{}
	command := &cobra.Command{
		Use:   "notify --url URL --secret-file FILE --cursor FILE --config C",
		Short: "Post each escalation to a webhook, at least once",
		Long: `Post the open escalations and then each new one, in log order, until interrupted. It needs the reader role.
The cursor passes an escalation only after a 2xx response, so a restart can repeat one and loses none.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return n.runNotifier(command, app) },
	}
	n.cluster.AddFlags(command, console.DefaultReadTimeout)
	flags := command.Flags()
	flags.StringVar(&n.notifier.Webhook.URL, "url", "", "`URL` of the receiver")
	flags.StringVar(&n.secretPath, "secret-file", "", "`FILE` with the key that signs each request: at least 24 random bytes in base64")
	flags.StringVar(&n.notifier.CursorPath, "cursor", "", "`FILE` that keeps the position in the log; it is created if absent")
	flags.StringVar(&n.notifier.Team, "team", "", "only the escalations that this `TEAM` can resolve")
	flags.Uint64Var(&n.firstIndex, "from", 0, "start at index `N`, unless the cursor is further")
	flags.IntVar(&n.notifier.Webhook.MaxAttempts, "max-attempts", 20, "exit after `N` failed requests for one escalation")
	for _, name := range []string{"url", "secret-file", "cursor"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (n *notifyCommand) runNotifier(command *cobra.Command, app *console.Application) (err error) {
	webhook := &n.notifier.Webhook
	if err := requireNonemptyFlags(command, "team", "cursor"); err != nil {
		return err
	}
	if err := notify.ValidateURL(webhook.URL); err != nil {
		return console.NewUsageError("--url: %w", err)
	}
	if webhook.MaxAttempts < 1 {
		return console.NewUsageError("--max-attempts is %d, expected at least 1", webhook.MaxAttempts)
	}
	if command.Flags().Changed("from") {
		n.notifier.FirstIndex = &n.firstIndex
	}
	if webhook.Secret, err = notify.ReadSecretFile(n.secretPath); err != nil {
		return err
	}
	if n.notifier.Cluster, err = n.cluster.OpenClient(); err != nil {
		return err
	}
	defer n.notifier.Cluster.Close()
	n.notifier.Timeout, webhook.Timeout = n.cluster.Timeout, n.cluster.Timeout
	webhook.Logger = app.NewServiceLogger(slog.LevelInfo)
	return n.notifier.AnnounceEscalations(command.Context())
}
