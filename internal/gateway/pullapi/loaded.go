package pullapi

import (
	"granary/internal/catalog/repos/releasing"
	"granary/internal/format/progress"
	"granary/internal/gateway/rollout"
)

// howLoaded says how many of a tag's followers have come to run its present commit. A rollback withdraws that, and does not ask.
func (c *call) howLoaded(board *rollout.Board, req progress.Release, tag releasing.Tag) releasing.Loaded {
	if req.Back {
		return releasing.ByNone
	}
	head := progress.Head{Commit: rollout.IDOrNone(tag.Commit), Serial: tag.Serial}
	status := board.Tag(c.Request.Context(), c.repo.DisplayName(), c.repo.ID, req.Tag, head, 0)
	// Outsiders count here, and so do followers that may be missing, since both only make retention keep more.
	switch finished := status.Live.Finished() + status.OutsidersLive.Finished(); {
	case finished == 0:
		return releasing.ByNone
	case finished < status.Live.Followers+status.OutsidersLive.Followers || status.Partial:
		return releasing.BySome
	}
	return releasing.ByAll
}
