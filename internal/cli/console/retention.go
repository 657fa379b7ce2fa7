package console

import (
	"context"
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
)

// SkipPrunedEntries returns index, or the first retained index if retention has deleted that entry. That value cannot
// be verified, so more validators than may lie must report it, and the user is told.
func (app *Application) SkipPrunedEntries(ctx context.Context, cluster *client.Client, index uint64) uint64 {
	firstRetained := cluster.SurveyValidators(ctx).GetFirstRetainedIndex()
	if firstRetained > index {
		fmt.Fprintf(app.Stderr, "The validators report that retention has deleted the entries below index %d.\n", firstRetained)
	}
	return max(index, firstRetained)
}
