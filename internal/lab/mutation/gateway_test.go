package mutation

func buildGatewayMutant(name, path, old, replacement, testName, expectedMessage string) mutant {
	return mutant{"gateway: " + name, []patch{{path, old, replacement}}, "./internal/gateway", testName, expectedMessage}
}

func init() {
	const directory, forwarded = "internal/gateway/", `has the status "forwarded"`
	mutants = append(mutants,
		buildGatewayMutant("a claim passes one request", "client/execution.go", "answer.CheckAccepted(); err != nil {", "answer.CheckAccepted(); err != nil && !errors.Is(err, verify.ErrClaimed) {",
			"TestCrashBeforeTheRecordNeverForwardsTwice", "the second claim has the error <nil>"),
		buildGatewayMutant("a claim without a result blocks its call", directory+"execution.go", "return e.examineOpenGrant(ctx, last)", "e.previous = last",
			"TestLostUpstreamResponseLeavesTheCallUnknown", `expected "unknown"`),
		buildGatewayMutant("a result blocks a retry with its key", directory+"execution.go", "!isUnexecutedResult(result) &&", `!isUnexecutedResult(result) && e.call.idempotencyKey == "" &&`,
			"TestEvictedCallIsExecutedOnceWhateverItsEvidence", `has the status "forwarded", expected "completed"`),
		buildGatewayMutant("an equal MCP call without a key is a retry", directory+"mcp.go", "mapped.idempotencyKey = key", `mapped.idempotencyKey, mapped.isRecurring = key, key == ""`,
			"TestEqualMCPCallWithoutAKeyIsARetry", forwarded),
		buildGatewayMutant("a claim follows the search for withdrawals", directory+"authorization.go", "e.checkWithdrawals(ctx, authorization)", "e.checkKnownWithdrawal(ctx)",
			"TestRunningInstanceFindsTheWithdrawalOfAnEvictedCall", `has the status "unavailable", expected "refused"`), // The second search stops the call.
		buildGatewayMutant("a second search follows the claim", directory+"withdrawals.go", "isIndexed && index >= e.firstUncheckedIndex", "isIndexed && false",
			"TestWithdrawalBeforeTheClaimOfAnotherAuthorizationStopsTheCall", forwarded),
		buildGatewayMutant("a retry checks the current facts", directory+"obligations.go", "if len(failed) > 0 {", "if false {",
			"TestRetryDoesNotUseACommitThatNewerFactsContradict", forwarded),
		buildGatewayMutant("the change binds all arguments", directory+"mapping.go", "[]byte(target), input)", "[]byte(target))",
			"TestChangeBindsEveryArgument", "another call has the content"),
		buildGatewayMutant("a route matches no path that its arguments omit", directory+"http.go", `parts[2] += "{$}"`, "",
			"TestRouteWithATrailingSlashMatchesOnlyItsPath", forwarded),
		buildGatewayMutant("a first deletion needs a decision", directory+"webhookmapping.go", `current.metadata["deletionTimestamp"] != nil && `, "",
			"TestOnlyARepeatedDeletionNeedsNoDecision", "value is false"),
		buildGatewayMutant("no object is created as terminating", directory+"webhookmapping.go", `requested.metadata["deletionTimestamp"] != nil`, "false",
			"TestCreationOfATerminatingObjectIsDenied", "deletionTimestamp is set in a new object"),
		buildGatewayMutant("no predicate reads a digest as a value", directory+"arguments.go", `"abbreviated_" + name`, "name",
			"TestAbbreviatedObjectHasAnotherMemberName", "value is true"),
	)
}
