package leaderapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/retention"
	"granary/internal/format/checkpoint"
	"granary/internal/rpc"
)

// ExamineMethod is a gateway's route, by which the leader learns what some files' bytes say. The answer has nil for each
// file that could not be read within ExamineTime.
const ExamineMethod rpc.Method[Examine, []*checkpoint.Finding] = "/v7/gateway/examine"

// ExamineTime is how long a gateway reads for one call of ExamineMethod.
const ExamineTime = 30 * time.Second

// Examine names committed files of one repository.
type Examine struct {
	Repo  catalog.RepoID
	Files []retention.File
}
