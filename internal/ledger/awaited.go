package ledger

// A commit waits for the validators that are awaited. A leader that omits a lineage must not be able to end that wait.
// Replicas hold ledger time once an omitted ballot is overdue, which takes less than the responsive window.
// The functions here keep a leader from using up the window before then.

// restartWindow starts the window of a validator whose new ballot was ordered. It starts at the ballot's timestamp,
// within one window of ledger time, because a leader can make ledger time lag by delaying the other ballots.
func (l *Ledger) restartWindow(validator *validatorClock) {
	leadMs := min(max(validator.timestampMs, l.timeMs)-l.timeMs, l.log.Parameters.GetResponsiveWindowMs())
	validator.orderedAtSteadyMs = max(validator.orderedAtSteadyMs, l.steadyMs+leadMs)
}

// extendWindows is called at the first block of a term. A new term restarts the timers of overdue ballots, so leaders
// that resign in time would otherwise add up their delays. The extra half window covers a lag of ledger time.
func (l *Ledger) extendWindows() {
	startMs := l.steadyMs + l.log.Parameters.GetResponsiveWindowMs()/2
	for validator := range l.awaited.All() {
		l.validators[validator].orderedAtSteadyMs = max(l.validators[validator].orderedAtSteadyMs, startMs)
	}
}
