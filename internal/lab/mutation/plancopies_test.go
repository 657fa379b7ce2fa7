package mutation

func init() {
	mutants = append(mutants,
		mutant{
			"no change of an existing object is exempt",
			[]patch{{"terraform/newobjects.go", `slices.Equal(r.Change.Actions, []string{"create"}) && `, ""}},
			"./terraform", "TestNoChangeOfAnExistingObjectIsExempt", "expected exempt = false",
		},
		mutant{
			"default tags in a plan's JSON can come from a call of sensitive",
			[]patch{{"terraform/sensitiveorigins.go", "origins = append(origins, sensitiveCallOrigin)", ""}},
			"./terraform", "TestDefaultTagsOfUnknownOriginNeedTheSavedPlan", "expected isRefused=true",
		},
		mutant{
			"a change of a plan has no copy of a sensitive value",
			[]patch{{"terraform/mapping.go", "case copyErr != nil:", "case false:"}},
			"./terraform", "TestUnmarkedCopyIsAnErrorForEachOrigin", "error is <nil>",
		},
		mutant{
			"no final value derives from a sensitive value",
			[]patch{{"terraform/mapping.go", ", m.checkFinalValues()", ""}},
			"./terraform", "TestFinalValueThatDerivesFromASensitiveValueIsAnError", "expected isRefused=true",
		},
		mutant{
			"no instance key of an exempt resource is a copy",
			[]patch{{"terraform/mapping.go", "mapper.checkInstanceKeys(), ", ""}},
			"./terraform", "TestInstanceKeyOrOldValueThatDerivesFromAnUnmarkedCopyIsAnError", "an instance key contains",
		},
		mutant{
			"a description has no copy of a sensitive value",
			[]patch{{"terraform/description.go", "m.hideCopies(before, after)", "m.hideCopies(nil, nil)"}},
			"./terraform", "TestUnmarkedCopyThatThePlanDoesNotWriteIsADigest", "expected an escalation without the address",
		},
		mutant{
			"a computed attribute counts as a copy of a sensitive argument",
			[]patch{{"terraform/derivedvalues.go", `computedCopies[name]; argument != ""`, "computedCopies[name]; false"}},
			"./terraform", "TestShortOrEncodedCopyIsAnError", "error is <nil>",
		},
		mutant{
			"a declaration makes a value sensitive that the plan lacks",
			[]patch{{"terraform/derivedvalues.go", "g.addSensitiveDeclaration(module, block, arguments)", ""}},
			"./terraform", "TestEachSensitiveOriginIsAnErrorInDefaultTagsAndFinalValues", "expected isRefused=true",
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
			"a remote output can be sensitive",
			[]patch{{"terraform/derivedvalues.go", "p.addRemoteOutputs(origins)", ""}},
			"./terraform", "TestRemoteOutputIsLoggedOnlyIfItIsDeclaredPublic", "expected isRefused=true",
		},
		mutant{
			"a Kubernetes name can derive from a sensitive value",
			[]patch{{"terraform/kubernetes.go", "m.mayHaveDerivedName(metadataPath)", "false"}},
			"./terraform", "TestFinalKubernetesNameIsHiddenIfItDerivesFromASensitiveValue", "isSensitive=true",
		},
		mutant{
			"an identifier can derive from an unmarked copy",
			[]patch{{"terraform/mapping.go", "m.hasDerivedIdentifier()", "false"}},
			"./terraform", "TestIdentifierThatDerivesFromAnUnmarkedCopyIsHidden", "isLogged:false",
		},
	)
}
