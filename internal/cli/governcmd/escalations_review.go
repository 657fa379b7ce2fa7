package governcmd

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const answerApprove, answerDeny, answerSkip = "approve", "deny", "skip"

var errNeedsDraft = errors.New("pass --output FILE, and give that file to the next reviewer")

// reviewCommand applies --timeout to each call of the cluster, and not to the time that the reviewer takes.
type reviewCommand struct {
	*console.Application
	flags                               console.ClusterFlags
	selection                           selectionFlags
	team, reason, outputPath, draftPath string
	omitsEvidence                       bool

	// isPiped is set unless standard input is a terminal. The answers were then written without seeing the questions.
	isPiped  bool
	input    *bufio.Scanner
	cluster  *client.Client
	key      signing.Key
	state    governance.State
	reviewer *genesis.Client
}

func newReviewCommand(app *console.Application) *cobra.Command {
	r := &reviewCommand{Application: app}
	command := &cobra.Command{
		Use:   "review [INDEX|ID... | FILTERS | --draft FILE] --config C",
		Short: "As a reviewer, read the escalations of your teams, and approve or deny them",
		Long: `Show each open escalation in your scope with its dissent and the cited text, read an answer from standard input,
and sign it with the key of --config. With --group or --output, one answer covers all that are shown.
Unless standard input is a terminal, name the escalations or a group.
If your team needs several signatures, pass --output FILE; each further reviewer runs the command with --draft FILE.`,
		RunE: r.runReview,
	}
	r.flags.AddFlags(command, console.DefaultDecisionTimeout)
	r.selection.addFlags(command, "cause")
	flags := command.Flags()
	flags.StringVar(&r.team, "team", "", "sign for this `TEAM` (default: of your teams that may, the one with the lowest threshold)")
	flags.StringVar(&r.reason, "reason", "", "`TEXT` that the entry records, unless text follows the answer")
	flags.StringVar(&r.outputPath, "output", "", "write the signed draft to `FILE` for further reviewers, and submit nothing")
	flags.StringVar(&r.draftPath, "draft", "", "review and sign the draft in `FILE`, and submit it once it has enough signatures")
	flags.BoolVar(&r.omitsEvidence, "no-evidence", false, "do not fetch the evidence, and print no excerpts")
	for _, name := range []string{"team", "reason", "output"} {
		command.MarkFlagsMutuallyExclusive("draft", name)
	}
	return command
}

func (r *reviewCommand) runReview(command *cobra.Command, arguments []string) (err error) {
	if err := cmp.Or(requireNonemptyFlags(command, "output", "draft"), r.selection.parseSelection(command, arguments)); err != nil {
		return err
	}
	if hasFilter := r.selection.hasFilter(); hasFilter && len(arguments) > 0 || r.draftPath != "" && (hasFilter || len(arguments) > 0) {
		return console.NewUsageError("expected only one of INDEX|ID arguments, filters and --draft")
	}
	if r.cluster, err = r.flags.OpenClient(); err != nil {
		return err
	}
	defer r.cluster.Close()
	ctx := command.Context()
	file, isFile := command.InOrStdin().(*os.File)
	r.input, r.isPiped = bufio.NewScanner(command.InOrStdin()), !isFile || !term.IsTerminal(int(file.Fd()))
	if err := r.callWithTimeout(ctx, r.identifyReviewer); err != nil {
		return err
	}
	if r.draftPath != "" {
		return r.reviewDraft(ctx)
	}
	var escalations []*verify.Decision
	if err := r.callWithTimeout(ctx, func(ctx context.Context) (err error) {
		escalations, err = r.selection.fetchEscalations(ctx, r.Application, r.cluster)
		return err
	}); err != nil {
		return err
	}
	if len(escalations) == 0 {
		return r.PrintNote("no open escalation in your scope is selected")
	}
	if r.outputPath != "" || r.selection.filter.GroupIndex != nil {
		return r.reviewEscalations(ctx, escalations)
	}
	var thresholdErr error // One team's threshold must not block the escalations of the reviewer's other teams.
	for single := range slices.Chunk(escalations, 1) {
		if err := r.reviewEscalations(ctx, single); errors.Is(err, errNeedsDraft) && !r.hasListedAnswers() {
			thresholdErr = err
		} else if err != nil {
			return err
		}
	}
	return thresholdErr
}

// hasListedAnswers reports whether line n of standard input answers argument n, so that no escalation may be skipped.
func (r *reviewCommand) hasListedAnswers() bool { return r.isPiped && len(r.selection.selectors) > 0 }

// skipEscalation ends the command if the next escalation would get the skipped one's answer.
func (r *reviewCommand) skipEscalation(cause string) error {
	if r.hasListedAnswers() {
		return fmt.Errorf("%s; the remaining answers are not used", cause)
	}
	return r.PrintNote(cause)
}

func (r *reviewCommand) callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.flags.Timeout)
	defer cancel()
	return call(ctx)
}

func (r *reviewCommand) identifyReviewer(ctx context.Context) error {
	config, err := client.ReadConfig(r.flags.ConfigPath)
	if err != nil {
		return err
	}
	if r.key, err = keystore.Open(ctx, config.KeyFile); err != nil {
		return err
	}
	if r.state, err = r.cluster.GetGovernance(ctx); err != nil {
		return err
	}
	if r.reviewer = r.state.Log.FindReviewerByKey(r.key.GetPublicKey()); r.reviewer == nil {
		return fmt.Errorf("%s is not the key of a reviewer; operators use 'declog escalations resolve'", config.KeyFile)
	}
	if r.team != "" && !slices.Contains(r.reviewer.Teams, r.state.Log.FindTeam(r.team)) {
		return fmt.Errorf("%q is not a reviewer of team %q", r.reviewer.Name, r.team)
	}
	return nil
}

// showEscalations returns those that are still open.
func (r *reviewCommand) showEscalations(ctx context.Context, escalations []*verify.Decision) (open []*verify.Decision, err error) {
	for _, escalation := range escalations {
		var resolution *audit.Summary
		if err := r.callWithTimeout(ctx, func(ctx context.Context) (err error) {
			resolution, err = showEscalation(ctx, r.Application, r.cluster, escalation, r.omitsEvidence)
			return err
		}); err != nil {
			return nil, err
		}
		if r.PrintText(""); resolution == nil {
			open = append(open, escalation)
		}
	}
	return open, nil
}

// selectTeam returns the team with the lowest threshold for which the reviewer may give this answer to all escalations.
func (r *reviewCommand) selectTeam(escalations []*verify.Decision, isApproved bool) (*pb.ReviewerTeam, error) {
	var refusal error
	for _, team := range slices.SortedStableFunc(slices.Values(r.reviewer.Teams), func(a, b *pb.ReviewerTeam) int { return cmp.Compare(a.GetThreshold(), b.GetThreshold()) }) {
		if r.team != "" && r.team != team.GetName() {
			continue
		}
		var cause error
		for _, escalation := range escalations {
			resolution := &pb.Resolution{EscalationIndex: escalation.Index, Proposal: escalation.GetProposal(), Approved: isApproved, Team: team.GetName()}
			cause = cmp.Or(cause, r.state.CheckReview(resolution, escalation.Entry, r.reviewer.Name))
		}
		if cause == nil {
			return team, nil
		}
		// A team that has the resource explains the refusal better than one that lacks it.
		if refusal == nil || genesis.IsInTeamScope(team, escalations[0].GetProposal().GetChange().GetResource()) {
			refusal = cause
		}
	}
	return nil, refusal
}

// reviewEscalations asks for one answer to all escalations. It offers only those that the log would accept.
func (r *reviewCommand) reviewEscalations(ctx context.Context, escalations []*verify.Decision) error {
	firstIndex := escalations[0].Index
	escalations, err := r.showEscalations(ctx, escalations)
	if err != nil {
		return err
	} else if len(escalations) == 0 {
		return r.skipEscalation(fmt.Sprintf("escalation %d is already resolved", firstIndex))
	}
	choices := []string{answerApprove, answerDeny, answerSkip}
	if team, err := r.selectTeam(escalations, false); err != nil {
		return r.skipEscalation("you cannot resolve this: " + err.Error())
	} else if err := r.checkThreshold(team); err != nil {
		return err
	}
	if _, cause := r.selectTeam(escalations, true); cause != nil {
		if err := r.PrintNote(cause.Error()); err != nil {
			return err
		}
		choices = choices[1:]
	}
	answer, reason, err := r.readAnswer(ctx, escalations, choices...)
	if err != nil || answer == answerSkip {
		return err
	}
	team, err := r.selectTeam(escalations, answer == answerApprove)
	if err = cmp.Or(err, r.checkThreshold(team)); err != nil {
		return err
	}
	draft, err := r.state.DraftTeamResolutions(team.GetName(), cmp.Or(reason, r.reason), escalations, answer == answerApprove)
	if err != nil {
		return err
	}
	if err := signing.UseKey(ctx, r.key, draft.Sign); err != nil {
		return err
	}
	if r.outputPath != "" {
		return r.writeDraft(draft, r.outputPath)
	}
	return r.submitSignedDraft(ctx, draft)
}

func (r *reviewCommand) checkThreshold(team *pb.ReviewerTeam) error {
	if team.GetThreshold() > 1 && r.outputPath == "" {
		return console.NewUsageError("team %q needs %d signatures; %w", team.GetName(), team.GetThreshold(), errNeedsDraft)
	}
	return nil
}

func (r *reviewCommand) reviewDraft(ctx context.Context) error {
	draft, err := governance.ReadDraftFile(r.draftPath, r.cluster.GetLog())
	if err != nil {
		return err
	}
	resolution, signers := draft.Signed.GetAction().GetResolution(), draft.ListSigners()
	if resolution.GetTeam() == "" {
		return fmt.Errorf("draft %s is no resolution of a team", r.draftPath)
	}
	for _, member := range draft.ListActions() {
		if err := r.state.CheckReview(member.GetAction().GetResolution(), member.GetReceipt().GetEntry(), r.reviewer.Name); err != nil {
			return err
		}
	}
	if _, err := r.showEscalations(ctx, draft.ListEscalations()); err != nil {
		return err
	}
	drafted := answerDeny
	if resolution.GetApproved() {
		drafted = answerApprove
	}
	if err := r.PrintNote(fmt.Sprintf("%q of team %q signed to %s, with the reason %q", signers, resolution.GetTeam(), drafted, draft.Signed.GetAction().GetReason())); err != nil {
		return err
	}
	if answer, _, err := r.readAnswer(ctx, draft.ListEscalations(), drafted, answerSkip); err != nil || answer == answerSkip {
		return err
	}
	if err := signing.UseKey(ctx, r.key, draft.Sign); err != nil {
		return err
	}
	if err := r.writeDraft(draft, r.draftPath); err != nil || draft.CountMissingSignatures() > 0 {
		return err
	}
	return r.submitSignedDraft(ctx, draft)
}

func (r *reviewCommand) writeDraft(draft *governance.Draft, path string) error {
	if err := draft.WriteFile(path); err != nil {
		return fmt.Errorf("write draft: %w", err)
	}
	return r.PrintNote(fmt.Sprintf("%s is signed by %q and needs %d more", path, draft.ListSigners(), draft.CountMissingSignatures()))
}

func (r *reviewCommand) submitSignedDraft(ctx context.Context, draft *governance.Draft) error {
	return r.callWithTimeout(ctx, func(ctx context.Context) error {
		return submitGroup(ctx, r.Application, r.cluster, draft, &console.CertificateFlags{})
	})
}

// readAnswer returns one of choices and the rest of its line. Any other answer is an error,
// because a repeated question would apply the next line of a script to the wrong escalation.
func (r *reviewCommand) readAnswer(ctx context.Context, escalations []*verify.Decision, choices ...string) (answer, reason string, err error) {
	subject := fmt.Sprintf("escalation %d", escalations[0].Index)
	if len(escalations) > 1 {
		subject = fmt.Sprintf("all %d escalations", len(escalations))
	}
	if r.isPiped && len(r.selection.selectors) == 0 && r.selection.filter.GroupIndex == nil && r.draftPath == "" {
		return "", "", console.NewUsageError("standard input is no terminal, and the queue may have changed since its answers were written; name the escalations by INDEX|ID or --group")
	}
	if !r.JSONOutput {
		fmt.Fprintf(r.Stderr, "Your answer to %s (%s): ", subject, strings.Join(choices, ", "))
	}
	scanned := make(chan bool, 1)
	go func() { scanned <- r.input.Scan() }()
	select {
	case <-ctx.Done():
		return "", "", ctx.Err()
	case hasLine := <-scanned:
		if !hasLine {
			return "", "", errors.Join(fmt.Errorf("standard input has no answer to %s", subject), r.input.Err())
		}
	}
	answer, reason, _ = strings.Cut(strings.TrimSpace(r.input.Text()), " ")
	if answer = strings.ToLower(answer); !slices.Contains(choices, answer) {
		return "", "", fmt.Errorf("answer to %s is %.32q, expected one of %q", subject, answer, choices)
	}
	return answer, strings.TrimSpace(reason), nil
}
