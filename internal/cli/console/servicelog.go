package console

import (
	"bytes"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/pilgrim-cloud/declog/internal/logqueue"
)

// NewServiceLogger is NewLogger for a command that must go on while standard error blocks or fails. It may be called
// once.
// Until CloseLog, its queue also takes PrintError and the records of the default loggers, such as that of net/http.
func (app *Application) NewServiceLogger(level slog.Level) *slog.Logger {
	app.logQueue = logqueue.NewWriter(app.Stderr, func(droppedCount uint64) []byte {
		var notice bytes.Buffer
		app.newLogger(
			&notice,
			slog.LevelWarn,
		).Warn(
			"log records were dropped, because standard error blocked or failed",
			"count",
			droppedCount,
		)
		return notice.Bytes()
	})
	logger := app.newLogger(app.logQueue, level)
	if app.Stderr == os.Stderr {
		slog.SetDefault(logger)
		// A write to a closed pipe then fails instead of ending the process. Children would inherit signal.Ignore.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	return logger
}

// CountDroppedLogRecords requires NewServiceLogger. It is safe for concurrent use.
func (app *Application) CountDroppedLogRecords() uint64 { return app.logQueue.CountDropped() }

// CloseLog writes the queued records of NewServiceLogger, if any, within a few seconds.
func (app *Application) CloseLog() {
	if app.logQueue != nil {
		app.logQueue.Close()
	}
}
