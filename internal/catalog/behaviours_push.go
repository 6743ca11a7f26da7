package catalog

const (
	// StepsMakeTheirBranch lets a step name a branch that does not exist, which its commit then makes: see parts/branch.go.
	StepsMakeTheirBranch = V7
	// StepsFollowTheirBranch lets a step that deletes files be committed although its branch has moved on: see parts/deleting.go.
	StepsFollowTheirBranch = V7
	// StepsKnowTheirAttempt lets a part say which attempt of its job it is of: see parts/attempts.go.
	StepsKnowTheirAttempt = V7
)
