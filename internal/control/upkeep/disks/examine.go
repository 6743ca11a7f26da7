package disks

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/checkpoint"
)

// examinedAtOnce is how many files one call has a gateway examine.
const examinedAtOnce = 32

// A gateway may read for examineTime in one call. Once that has run out, later calls get only briefExamineTime.
const examineTime, briefExamineTime = 10 * time.Second, time.Second

// Examiner returns a retention.Examiner for one pass or dry run, which has the gateways read the files. It gives up on a
// repository once no gateway answers, or none of a call's files can be read. So hosts that hang hold a pass up once, and a file
// that never comes does not keep other repositories from their turn.
func (c *Client) Examiner() retention.Examiner {
	return (&examination{c, examineTime}).examine
}

type examination struct {
	*Client
	limit time.Duration
}

func (c *examination) examine(ctx context.Context, repo catalog.RepoID, files []retention.File) map[retention.File]checkpoint.Finding {
	found, gateways := map[retention.File]checkpoint.Finding{}, c.picture().Reachable(storage.Gateway)
	for batch := range slices.Chunk(files, examinedAtOnce) {
		var answer []*checkpoint.Finding
		began := time.Now()
		for ; len(gateways) > 0; gateways = gateways[1:] {
			err := c.CallWithin(ctx, gateways[0], c.limit+CallTime, func(ctx context.Context) (err error) {
				answer, err = leaderapi.ExamineMethod.Call(ctx, c.tenure.Cluster.RPC, gateways[0].Peer(), leaderapi.Examine{Repo: repo, Files: batch, Time: c.limit})
				return err
			})
			if !c.tenure.LogFailure("examining checkpoints", err) && len(answer) == len(batch) {
				break
			}
			answer = nil
		}
		before := len(found)
		for i, finding := range answer {
			if finding != nil {
				found[batch[i]] = *finding
			}
		}
		if len(found) == before {
			if time.Since(began) >= c.limit {
				c.limit = briefExamineTime
			}
			break
		}
	}
	return found
}
