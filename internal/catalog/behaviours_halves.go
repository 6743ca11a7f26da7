package catalog

const (
	// SquashesKeepTheirSteps lets a step count as committed although its branch was moved and then squashed: see revisions/placings.go.
	SquashesKeepTheirSteps = V7
	// PullRequestsOpenOnce gives a request that is sent again the pull request that it has opened: see committing/repeats.go.
	PullRequestsOpenOnce = V7
)
