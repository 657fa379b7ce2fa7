package console

import (
	"fmt"
	"math"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const progressInterval = 2 * time.Second

// progressBar is drawn on standard error if that is a terminal, and is otherwise invisible.
type progressBar struct{ bar *progressbar.ProgressBar }

func (app *Application) NewProgressBar(unit string) progressBar {
	file, isFile := app.Stderr.(*os.File)
	return progressBar{progressbar.NewOptions64(1,
		progressbar.OptionSetWriter(app.Stderr),
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd())) && !app.JSONOutput),
		progressbar.OptionSetItsString(unit), progressbar.OptionShowIts(), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
	)}
}

// ShowCount keeps the bar open, even if the total turns out to be too low. Errors of the terminal are ignored.
func (p progressBar) ShowCount(count, total uint64) {
	if maxCount := int64(min(max(total, count+1), math.MaxInt64)); maxCount != p.bar.GetMax64() {
		p.bar.ChangeMax64(maxCount)
	}
	_ = p.bar.Set64(int64(count))
}

func (p progressBar) Clear() { _ = p.bar.Clear() }

// NewProgressFunc returns a function that writes a line to standard error at most once per progressInterval.
func (app *Application) NewProgressFunc(totalCount int) func(caseCount int) {
	startedAt := time.Now()
	printedAt := startedAt
	return func(caseCount int) {
		if time.Since(printedAt) < progressInterval {
			return
		}
		printedAt = time.Now()
		remaining := (printedAt.Sub(startedAt) / time.Duration(caseCount) * time.Duration(totalCount-caseCount)).Round(time.Second)
		if app.JSONOutput {
			_ = WriteJSON(app.Stderr, map[string]any{"judged_cases": caseCount, "cases": totalCount, "remaining_seconds": remaining.Seconds()})
		} else {
			fmt.Fprintf(app.Stderr, "%d of %d cases, about %s remaining\n", caseCount, totalCount, remaining)
		}
	}
}
