package disks

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/checkpoint"
)

// examinedAtOnce is how many files one call has a gateway examine.
const examinedAtOnce = 32

// Examine is a retention.Examiner that has the gateways read the files. It gives up once no gateway answers, or none of a
// call's files can be read, so that an outage does not hold up the rest of a cleanup pass for long.
func (c *Client) Examine(ctx context.Context, repo catalog.RepoID, files []retention.File) map[retention.File]checkpoint.Finding {
	found, gateways := map[retention.File]checkpoint.Finding{}, c.picture().Reachable(storage.Gateway)
	for batch := range slices.Chunk(files, examinedAtOnce) {
		var answer []*checkpoint.Finding
		for ; len(gateways) > 0; gateways = gateways[1:] {
			err := c.CallWithin(ctx, gateways[0], leaderapi.ExamineTime+CallTime, func(ctx context.Context) (err error) {
				answer, err = leaderapi.ExamineMethod.Call(ctx, c.tenure.Cluster.RPC, gateways[0].Peer(), leaderapi.Examine{Repo: repo, Files: batch})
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
			break
		}
	}
	return found
}
