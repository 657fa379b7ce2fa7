// Package notify announces escalations to a webhook, in log order and at least once each.
package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// skipSaveInterval bounds the writes of the cursor for entries that need no delivery.
const skipSaveInterval = time.Second

// Event is the body of a request.
type Event struct {
	Type  string `json:"type"`
	LogID string `json:"log_id"`
	// Teams can resolve the escalation. If it is empty, only the operators can.
	Teams      []string      `json:"teams"`
	Escalation audit.Summary `json:"escalation"`
}

// Notifier moves its cursor past an escalation only after the receiver has acknowledged it.
type Notifier struct {
	// Cluster needs the reader role.
	Cluster    *client.Client
	Webhook    Webhook
	CursorPath string
	// FirstIndex, unless nil, skips the entries below it. It never moves a cursor back.
	FirstIndex *uint64
	// Team, unless empty, selects the escalations that this team can resolve.
	Team string
	// Timeout bounds each read that precedes following the log.
	Timeout time.Duration

	position cursor
	savedAt  time.Time
	// configuration is the latest known one.
	configuration *genesis.Log
}

// AnnounceEscalations runs until ctx ends, and then returns nil. After an error, another call continues at the cursor.
func (n *Notifier) AnnounceEscalations(ctx context.Context) error {
	if err := n.openCursor(ctx); err != nil {
		return err
	}
	err := n.announceOpenEscalations(ctx)
	if err == nil {
		err = n.followLog(ctx)
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, n.saveCursor())
}

func (n *Notifier) openCursor(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	position, err := readCursor(n.CursorPath, n.Cluster.GetLog().ID)
	if errors.Is(err, fs.ErrNotExist) {
		if position.LogID, err = n.Cluster.GetLog().ID.String(), nil; n.FirstIndex == nil {
			position.StartIndex, err = n.Cluster.GetLogSize(ctx)
		}
	}
	if err != nil {
		return err
	}
	if n.position = position; n.FirstIndex != nil {
		n.position.NextIndex = max(position.NextIndex, *n.FirstIndex)
	}
	state, err := n.Cluster.GetGovernance(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(n.setConfiguration(state.Log), n.checkPosition(ctx)); err != nil {
		return err
	}
	return n.saveCursor()
}

func (n *Notifier) setConfiguration(log *genesis.Log) error {
	if n.configuration = log; n.Team != "" && log.FindTeam(n.Team) == nil {
		return fmt.Errorf("team %q is not registered in configuration %d", n.Team, log.Sequence)
	}
	return nil
}

// checkPosition refuses a cursor before the first retained entry or after the end of the log. Either would skip escalations silently.
func (n *Notifier) checkPosition(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	index := max(n.position.NextIndex, n.position.StartIndex)
	if _, err := n.Cluster.GetByIndex(ctx, max(index, 1)-1); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	switch firstRetained := n.Cluster.SurveyValidators(ctx).GetFirstRetainedIndex(); {
	case index < firstRetained:
		return fmt.Errorf("the validators report that retention has deleted the entries %d to %d, whose escalations cannot be announced; pass --from %d to skip them",
			index, firstRetained-1, firstRetained)
	case index > firstRetained:
		return fmt.Errorf("the next index is %d, but the log has no entry %d", index, index-1)
	default:
		return nil
	}
}

func (n *Notifier) saveCursor() error {
	n.savedAt = time.Now()
	return n.position.writeFile(n.CursorPath)
}

// announceOpenEscalations takes those from before the first start from the validators' index, so that it does not read the whole log.
func (n *Notifier) announceOpenEscalations(ctx context.Context) error {
	if n.position.NextIndex >= n.position.StartIndex {
		return nil
	}
	if err := n.visitOpenEscalations(ctx, n.position.NextIndex, n.position.StartIndex, n.handleEntry); err != nil {
		return err
	}
	n.position.NextIndex = n.position.StartIndex
	return n.saveCursor()
}

// visitOpenEscalations calls visit for those from firstIndex to before endIndex.
func (n *Notifier) visitOpenEscalations(ctx context.Context, firstIndex, endIndex uint64, visit func(context.Context, *verify.Decision) error) error {
	listCtx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	listed, err := n.Cluster.ListEscalations(listCtx)
	if err != nil {
		return fmt.Errorf("list the open escalations: %w", err)
	}
	if index := listed.GetFirstIndex(); index > firstIndex {
		return fmt.Errorf("the validators' index omits the escalations below entry %d; pass --from %d to skip them, or a lower index and a new cursor to read the log", index, index)
	}
	for _, escalation := range search.UngroupEscalations(listed.GetGroups()) {
		if escalation.Index < firstIndex || escalation.Index >= endIndex {
			continue
		}
		entry, err := n.Cluster.WaitByIndex(ctx, escalation.Index)
		if err == nil {
			err = visit(ctx, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Notifier) followLog(ctx context.Context) error {
	n.Webhook.Logger.Info("following the log", "index", n.position.NextIndex)
	for entry, err := range n.Cluster.FollowLog(ctx, n.position.NextIndex) {
		if errors.Is(err, client.ErrNotFound) {
			err = errors.Join(err, n.checkPosition(ctx))
		} else if err == nil {
			err = n.handleEntry(ctx, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Notifier) handleEntry(ctx context.Context, entry *verify.Decision) error {
	if entry.Outcome == pb.Outcome_OUTCOME_CONFIGURED && entry.Configuration.Sequence > n.configuration.Sequence {
		if err := n.setConfiguration(entry.Configuration); err != nil {
			return err
		}
	}
	// The cursor may have passed an escalation that the team can resolve only now.
	changesTeam := n.Team != "" && slices.ContainsFunc(entry.GetAction().GetChange().GetOperations(), func(operation *pb.Operation) bool {
		return operation.GetRegisterTeam().GetName() == n.Team
	})
	if changesTeam {
		if err := n.visitOpenEscalations(ctx, *cmp.Or(n.FirstIndex, new(uint64)), entry.Index, n.announceIfSelected); err != nil {
			return err
		}
	} else if err := n.announceIfSelected(ctx, entry); err != nil {
		return err
	}
	if n.position.NextIndex = entry.Index + 1; changesTeam || n.isSelected(entry) || time.Since(n.savedAt) >= skipSaveInterval {
		return n.saveCursor()
	}
	return nil
}

func (n *Notifier) isSelected(entry *verify.Decision) bool {
	return entry.Outcome == pb.Outcome_OUTCOME_ESCALATED &&
		(n.Team == "" || isInTeamScope(n.configuration.FindTeam(n.Team), entry.GetProposal().GetChange()))
}

func isInTeamScope(team *pb.ReviewerTeam, change *pb.Change) bool {
	return genesis.CheckTeamScope(team, change) == nil && genesis.CheckKubernetesScope(team, change) == nil
}

func (n *Notifier) announceIfSelected(ctx context.Context, entry *verify.Decision) error {
	if !n.isSelected(entry) {
		return nil
	} else if err := n.deliverEscalation(ctx, entry); err != nil {
		return fmt.Errorf("announce escalation %d: %w", entry.Index, err)
	}
	n.Webhook.Logger.Info("announced an escalation", "index", entry.Index)
	return nil
}

func (n *Notifier) deliverEscalation(ctx context.Context, entry *verify.Decision) error {
	event := Event{Type: "escalation.opened", LogID: n.position.LogID, Teams: []string{}, Escalation: audit.SummarizeDecision(entry)}
	for _, team := range n.configuration.Configuration.GetReviewerTeams() {
		if isInTeamScope(team, entry.GetProposal().GetChange()) {
			event.Teams = append(event.Teams, team.GetName())
		}
	}
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	return n.Webhook.deliverMessage(ctx, fmt.Sprintf("%s-%d", event.LogID, entry.Index), body)
}
