package mutation

func init() {
	// The check of each final text is behind the earlier checks of copies, so their mutants remove it too.
	skipFinalCheck := patch{"terraform/disclosure.go", "m.checkItemCopies(item); err", "error(nil); err"}
	mutants = append(mutants,
		mutant{
			"no change of an existing object is exempt",
			[]patch{{"terraform/newobjects.go", `slices.Equal(r.Change.Actions, []string{"create"}) && `, ""}},
			"./terraform", "TestNoChangeOfAnExistingObjectIsExempt", "expected exempt = false",
		},
		mutant{
			"a change of a plan has no copy of a sensitive value",
			[]patch{{"terraform/mapping.go", "case copyErr != nil:", "case false:"}, skipFinalCheck},
			"./terraform", "TestUnmarkedCopyIsAnErrorForEachOrigin", "error is <nil>",
		},
		mutant{
			"a description has no copy of a sensitive value",
			[]patch{
				{"terraform/description.go", "m.hideCopies(before, after)", "m.hideCopies(nil, nil)"}, skipFinalCheck,
			},
			"./terraform", "TestUnmarkedCopyThatThePlanDoesNotWriteIsADigest", "expected an escalation without the address",
		},
		mutant{
			"no pattern permits a copy that the mapping composes",
			[]patch{skipFinalCheck},
			"./terraform", "TestCopyThatTheMappingComposesIsRefusedDespiteAWildcard", "error is <nil>",
		},
		mutant{
			"no policy depends on an exempt resource",
			[]patch{{"terraform/references.go", "w.checkDependencies(listPolicies(state))", "nil"}},
			"./terraform", "TestExemptChangeOnWhichAnOwnPolicyCanDependIsRefused", "expected isRefused=true",
		},
		mutant{
			"a template in JSON syntax is no constant",
			[]patch{{"terraform/arguments.go", ` && !strings.Contains(text, "${")`, ""}},
			"./terraform", "TestTemplateInJSONSyntaxIsNoConstant", "error is <nil>",
		},
		mutant{
			"an ignored tag can be a hold",
			[]patch{{"terraform/mapping.go", "m.checkIgnoredTags()", ""}},
			"./terraform", "TestChangeEscalatesIfTheProviderCanIgnoreAProtectionTag", "expected escalated",
		},
		mutant{
			"no resource moves out of a restricted address",
			[]patch{{"terraform/moves.go", "isCovered(r.PreviousAddress)", "false"}},
			"./terraform", "TestMoveOutOfARestrictedAddressIsBlocked", "expected isBlocked=true",
		},
		mutant{
			"no instance key of an exempt resource is a copy",
			[]patch{{"terraform/mapping.go", `mapper.checkInstanceKeys(); err != nil`, `error(nil); err != nil`}},
			"./terraform", "TestAddressOfAnExemptResourceNeedsALine", "an instance key contains",
		},
		mutant{
			"a plan logs nothing without a line of the disclosure file",
			[]patch{{"terraform/mapping.go", `checkDisclosure(mappers...)`, `checkDisclosure()`}},
			"./terraform", "TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine", "no line has",
		},
		mutant{
			"a final value needs a line of the disclosure file",
			[]patch{{"terraform/application.go", `checkDisclosure(r.mapper)`, `checkDisclosure()`}},
			"./terraform", "TestFinalValueNeedsAPatternBeforeTheFirstWriteAndMustMatchIt", "the missing lines are",
		},
		mutant{
			"an unset attribute needs a line of the disclosure file",
			[]patch{{"terraform/description.go", `m.addUnsetPaths("new", newValues, after)`, ``}},
			"./terraform", "TestLineOfAValueDoesNotPermitItsAbsence", "the missing lines are",
		},
		mutant{
			"the values in a change's evidence need lines of the disclosure file",
			[]patch{{"terraform/loggeditems.go", `values.Raw != "{}"`, `false`}},
			"./terraform", "TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine", "no line has",
		},
		mutant{
			"a write needs the lines of each of its candidates",
			[]patch{{"terraform/disclosure.go", `range m.resource.listAddresses()`,
				`range []string{m.resource.Address}`}},
			"./terraform", "TestWriteNeedsTheLinesOfEachResourceToWhichItCanBelong", "expected one for topic",
		},
		mutant{
			"no wildcard permits a copy of a sensitive value",
			[]patch{{"terraform/sensitivecopies.go", `sensitive.isCopiedIn(strings.ToLower(text))`, `text != ""`}},
			"./terraform", "TestCopyIsLoggedOnlyIfALineOfItsResourceSpellsItOut", "expected ErrSensitiveValue",
		},
	)
}
