package retention_test

// These tests play the projects of test/trainer on the catalog, with a cleanup pass after every command. The jobs say which
// checkpoints are good, and the catalog is asked only whether it still has their files.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/parts"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/must"
	"granary/test/trainer"
)

func TestEachModelKeepsItsLastCheckpointsThatLoadAndResume(t *testing.T) {
	checkProjects(t, 400, trainer.DrawProject, (*projectHub).lostCheckpoint)
}

func TestOneModelThatIsPushedWholeKeepsExactlyItsLastCheckpoints(t *testing.T) {
	checkProjects(t, 100, trainer.DrawWholePushes, func(h *projectHub, a trainer.Action) error {
		return errors.Join(h.lostCheckpoint(a), h.surplusCheckpoint(a))
	})
}

// projectCheck says what is wrong after an action and its cleanup pass.
type projectCheck func(*projectHub, trainer.Action) error

func checkProjects(t *testing.T, seeds uint64, draw func(*rand.Rand, int) trainer.Project, check projectCheck) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			project, last := draw(rng, 14), 1+rng.IntN(3)
			fails := func(p trainer.Project) bool { return playProject(t, versionFor(seed), p, last, check) != nil }
			if !fails(project) {
				return
			}
			t.Errorf("under --last %d, %v", last, playProject(t, versionFor(seed), project.Shrink(fails), last, check))
		})
	}
}

// playProject returns the first fault, with the history that led to it.
func playProject(t *testing.T, version catalog.Version, p trainer.Project, last int, check projectCheck) error {
	h := &projectHub{trained: newTrainedAt(t, version, last), contents: map[catalog.SHA256]string{}, branch: map[string]string{}, held: map[string][]int{}}
	story := ""
	for _, a := range p.Actions() {
		story += "\n" + a.String()
		before := h.head()
		h.do(a)
		if a.Rerun && h.head() != before {
			return fmt.Errorf("a step was committed again:%s", story)
		}
		h.cleanUp()
		if err := check(h, a); err != nil {
			return fmt.Errorf("%w:%s", err, story)
		}
	}
	return nil
}

// projectHub stands in for the clients and the gateway.
type projectHub struct {
	*trained
	contents map[catalog.SHA256]string
	branch   map[string]string // main's contents, by path
	held     map[string][]int  // the steps of the first model that each tag has been on
	pushes   byte
}

func newest[T any](all []T, n int) []T { return all[max(len(all)-n, 0):] }

func (h *projectHub) isGone(f trainer.Written) bool {
	return f.IsLarge() && !files.IsCommitted(h.View(), h.repo, sha256.Sum256([]byte(f.Content)))
}

func (h *projectHub) lostCheckpoint(a trainer.Action) error {
	for _, series := range a.Good {
		for _, c := range newest(series.Checkpoints, h.rule.Last) {
			if i := slices.IndexFunc(c.Files, h.isGone); i >= 0 {
				return fmt.Errorf("one of the last checkpoints of %s has lost %s@%s", series.Name, c.Files[i].Path, c.Files[i].Note)
			}
		}
	}
	return nil
}

// surplusCheckpoint looks for a file of the only model that neither its last checkpoints nor a tag's last three commits have.
func (h *projectHub) surplusCheckpoint(a trainer.Action) error {
	if tag := a.Tag + a.Release; tag != "" {
		h.held[tag] = newest(append(h.held[tag], newest(a.Good[0].Checkpoints, 1)[0].Step), 3)
	}
	for _, series := range a.Good {
		var wanted, others []trainer.Written
		for i, c := range series.Checkpoints {
			stays := i >= len(series.Checkpoints)-h.rule.Last
			for _, steps := range h.held {
				stays = stays || slices.Contains(steps, c.Step)
			}
			if stays {
				wanted = append(wanted, c.Files...)
			} else {
				others = append(others, c.Files...)
			}
		}
		for _, f := range others {
			if f.IsLarge() && !h.isGone(f) && !slices.ContainsFunc(wanted, func(w trainer.Written) bool { return w.Content == f.Content }) {
				return fmt.Errorf("%s@%s is still there", f.Path, f.Note)
			}
		}
	}
	return nil
}

func (h *projectHub) head() gitobj.Oid {
	return catalogtest.Ask(h.Rig, revisions.Resolve{Repo: h.repo, Rev: "main"}).ID
}

func (h *projectHub) do(a trainer.Action) {
	h.Now = h.Now.Add(time.Minute)
	repo, _ := repos.ByID(h.View(), h.repo)
	switch {
	case a.Tag != "":
		catalogtest.Do(h.Rig, branching.CreateRef{User: h.Admin, Repo: h.repo, Tag: true, Name: a.Tag, Purges: repo.Purges})
	case a.Release != "":
		tag := catalogtest.Ask(h.Rig, releasing.GetTag{Repo: h.repo, Name: a.Release})
		catalogtest.Do(h.Rig, releasing.ReleaseTag{User: h.Admin, Repo: h.repo, Tag: a.Release, Commit: h.head(), Purges: repo.Purges,
			SeenCommit: tag.Commit, SeenSerial: tag.Serial, Request: h.View().Meta().LastCommand})
	default:
		h.upload(a)
	}
}

func (h *projectHub) upload(a trainer.Action) {
	sent := slices.Concat(a.Parts...)
	var deleted []string
	for name := range h.branch {
		if a.Deletes(name) && !slices.ContainsFunc(sent, func(f trainer.Written) bool { return f.Path == name }) {
			deleted = append(deleted, name)
		}
	}
	slices.Sort(deleted)
	if a.Step != "" {
		h.pushParts(a, deleted)
	} else if changes := h.store(sent); len(changes)+len(deleted) > 0 {
		for _, name := range deleted {
			changes = append(changes, trees.Change{Path: name})
		}
		catalogtest.Do(h.Rig, committing.MakeCommit{User: h.Admin, Repo: h.repo, Summary: "Upload folder using huggingface_hub", Changes: changes})
	}
	if a.Rerun {
		return
	}
	for _, name := range deleted {
		delete(h.branch, name)
	}
	for _, f := range sent {
		h.branch[f.Path] = f.Content
	}
}

// pushParts sends each rank's part, and answers the roll call for each.
func (h *projectHub) pushParts(a trainer.Action, deleted []string) {
	h.pushes++
	sender := func(rank int) parts.Sender {
		return parts.Sender{Step: parts.Step{User: h.Admin, Repo: h.repo, Rev: "main", Name: a.Step}, Part: rank, ID: parts.SenderID{h.pushes, byte(rank)}}
	}
	var patterns []string
	for _, prefix := range a.Delete {
		patterns = append(patterns, prefix+"*")
	}
	var state parts.State
	for rank, own := range a.Parts {
		contents := parts.Contents{Summary: "Push", Changes: h.store(own)}
		state = catalogtest.Do(h.Rig, parts.Send{Sender: sender(rank), Parts: len(a.Parts), Delete: patterns, Contents: contents})
	}
	if !state.IsCalling() && a.Rerun {
		return
	}
	for rank := 1; rank < len(a.Parts); rank++ {
		catalogtest.Do(h.Rig, parts.Confirm{Sender: sender(rank), Call: state.Call})
	}
	catalogtest.Do(h.Rig, parts.Commit{Confirm: parts.Confirm{Sender: sender(0), Call: state.Call}, Deleted: deleted})
}

func (h *projectHub) store(written []trainer.Written) (changes []trees.Change) {
	for _, f := range written {
		kind := trees.Inline
		if f.IsLarge() {
			kind = trees.Large
		}
		h.contents[sha256.Sum256([]byte(f.Content))] = f.Content
		changes = append(changes, h.Put(h.repo, f.Path, kind, f.Content))
	}
	return changes
}

func (h *projectHub) examine(_ context.Context, _ catalog.RepoID, asked []retention.File) map[retention.File]checkpoint.Finding {
	found := map[retention.File]checkpoint.Finding{}
	for _, f := range asked {
		found[f] = f.Kind.ExamineBytes([]byte(h.contents[f.SHA256]))
	}
	return found
}

func (h *projectHub) cleanUp() {
	repo, _ := repos.ByID(h.View(), h.repo)
	step := purging.Expire{Repo: h.repo, Rule: h.rule, Checked: h.View().Meta().LastCommand}
	for _, f := range must.Get(retention.Expiry{Rule: h.rule, Now: h.Now, Examine: h.examine}.Plan(h.T.Context(), h.View(), repo)) {
		step.SHA256s = append(step.SHA256s, f.SHA256)
	}
	catalogtest.Do(h.Rig, step)
}
