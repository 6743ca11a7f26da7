package leaderapi

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/retention"
	"granary/internal/format/checkpoint"
	"granary/internal/rpc"
)

// ExamineMethod is a gateway's route, by which the leader learns what some files' bytes say. The answer has nil for each
// file that could not be read in time.
const ExamineMethod rpc.Method[Examine, []*checkpoint.Finding] = "/v7/gateway/examine"

// Examine names committed files of one repository.
type Examine struct {
	Repo  catalog.RepoID
	Files []retention.File
	Time  time.Duration // how long the gateway may read
}
