package releasing_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// page is how many paths the client of these tests announces at once.
const page = 4

func (r *rig) announce(rev string, paths ...string) {
	there := catalogtest.Ask(r.Rig, browsing.GetPaths{Repo: r.repo, Rev: rev, Paths: paths})
	catalogtest.Do(r.Rig, committing.Announce{Preupload: committing.Preupload{User: r.Admin, Repo: r.repo, Rev: rev, Paths: paths},
		Full: len(paths) == page, Replaces: slices.ContainsFunc(there, func(p browsing.PathInfo) bool { return p.Entry.IsFile() })})
}

// send commits as the stock client does.
func (r *rig) send(rev, summary, content string, paths ...string) gitobj.Oid {
	return catalogtest.Do(r.Rig, r.upload(rev, summary, content, paths...)).ID
}

func (r *rig) upload(rev, summary, content string, paths ...string) committing.MakeCommit {
	cmd := committing.MakeCommit{User: r.Admin, Repo: r.repo, Rev: rev, Summary: summary, Stage: committing.AsAnnounced}
	for _, path := range paths {
		cmd.Changes = append(cmd.Changes, r.Put(r.repo, path, trees.Large, content))
	}
	return cmd
}

func (r *rig) isUnfinished() bool {
	return catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo}).Unfinished != ""
}

// play runs steps, which commas divide. "? a b" announces paths. "1 a b" commits them with the content 1, and so does "L1 a b" as
// upload_large_folder and "P1 a b" as granary push. "- a" deletes, and "day" waits. main is to be unfinished after the steps that end in "!".
func (r *rig) play(steps string) {
	for step := range strings.SplitSeq(steps, ", ") {
		words := strings.Fields(strings.TrimSuffix(step, "!"))
		switch verb, paths := words[0], words[1:]; verb[0] {
		case '?':
			r.announce("main", paths...)
		case '-':
			r.Commit(r.repo, trees.Change{Path: paths[0]})
		case 'd':
			r.Now = r.Now.Add(25 * time.Hour)
		case 'L':
			r.send("main", committing.LargeFolderSummary, verb[1:], paths...)
		case 'P':
			for _, path := range paths {
				r.Commit(r.repo, r.Put(r.repo, path, trees.Large, verb[1:]))
			}
		default:
			r.send("main", "upload", verb, paths...)
		}
		if r.isUnfinished() != strings.HasSuffix(step, "!") {
			r.T.Fatalf("after %q, main is unfinished: %v", step, r.isUnfinished())
		}
	}
}

func TestACommitIsUnfinishedUntilWhatItsUploadAnnouncedHasArrived(t *testing.T) {
	for name, steps := range map[string]string{
		"one commit":                        "? a b c d, ? e, 1 a b c d e",
		"a batch of any size":               "? a b c, 1 a!, 1 b!, 1 c",
		"a log in between":                  "? a b, 1 a!, ? log!, 1 log!, 1 b",
		"a batch that ends with a page":     "? a b c d, ? e, 1 a b c d!, 1 e",
		"an upload that ends with a page":   "? a b c d, 1 a b c!, 1 d",
		"two uploads overlap":               "? x y, 1 x!, ? a b!, 1 a!, 1 y!, 1 b",
		"a part is sent again":              "? a b c, 1 a b!, 1 a b!, 1 b!, 1 c",
		"a first part that changes nothing": "P1 a b c, ? a b c, 1 a, 2 b!, 1 c",
		"one was given up before it began":  "? a b c, ? a, 1 a, ? b a, 2 b a, P3 c",
		"a later upload replaces it":        "? a b c d, 1 a b!, ? a b!, 2 a b, ? x, 1 x",
		"one shares a file with another":    "? card a, ? card b, 1 card a, 1 card b",
		"it is run again":                   "? a b c, 1 a!, ? a b c!, 1 a!, 1 b c",
		"it is run again with fewer files":  "? a b c, 1 a!, ? a b!, 1 a b",
		"a push completes it":               "? a b, 1 a!, P1 a!, P1 b",
		"its files are replaced":            "? a b, 1 a!, P2 a",
		"its files are deleted":             "? run/a run/b, 1 run/a!, - run/",
		"a new folder lapses":               "? a b, 1 a!, P1 log!, day!, P2 log",
		"a mix never lapses":                "P1 a b, ? a b, 2 a!, day!, P2 log!, 2 b",
		"an announcement expires":           "? a b, day, 1 a",
		"a large folder":                    "? x y, ? a, ? b c, ? d, L1 a!, L1 d c!, L1 b",
		"it asks twice":                     "? a, ? b, ? b, ? c, L1 b!, L1 a!, L1 c",
		"another call takes over from it":   "? a, ? b, ? c, ? gone, L1 a!, ? a b c!, 1 a b!, 1 c",
	} {
		t.Run(name, func(t *testing.T) { newRig(t).play(steps) })
	}
}

func TestWhateverWasGivenUpBeforeOnlyAnUploadsLastCommitIsWhole(t *testing.T) {
	r, rng := newRig(t), rand.New(rand.NewPCG(3, 4))
	for step := range 300 {
		// Every upload has the same files, but for some that shift the pages.
		paths := slices.Concat([]string{"0", "1", "2"}[:rng.IntN(4)], strings.Fields("a b c d e f g h i j"))
		dies, announced := rng.IntN(2) == 0, 0
		for sent := 0; sent < len(paths) && (!dies || rng.IntN(3) > 0); {
			end := min(max(sent, 3)+1+rng.IntN(6), len(paths))
			for ; announced <= min(end, len(paths)-1); announced += page {
				r.announce("main", paths[announced:min(announced+page, len(paths))]...)
			}
			if dies && rng.IntN(3) == 0 {
				break
			}
			r.send("main", "upload", fmt.Sprint(step), paths[sent:end]...)
			sent = end
			if r.isUnfinished() != (sent < len(paths)) {
				t.Fatalf("upload %d has sent %d of %d files, and main is unfinished: %v", step, sent, len(paths), r.isUnfinished())
			}
		}
	}
}

// sendFrom commits as upload_large_folder, from a process with these cookies.
func (r *rig) sendFrom(process committing.Sender, paths ...string) {
	process.Once, process.Confirmed = true, true
	cmd := r.upload("main", committing.LargeFolderSummary, "1", paths...)
	cmd.Sender = &process
	catalogtest.Do(r.Rig, cmd)
}

func TestALargeFolderWaitsForWhatItsProcessAnnouncedBeforeTheCommitsFiles(t *testing.T) {
	for _, hasForgotten := range []bool{false, true} {
		r := newRig(t)
		r.play("? given-up")
		began := r.View().Meta().LastCommand
		r.play("? large")
		process := committing.Sender{Uploads: []committing.Upload{{ID: 2, Began: r.View().Meta().LastCommand}, {ID: 1, Began: began}}}
		if hasForgotten {
			process.Uploads, process.Forgot = process.Uploads[:1], began
		}
		r.play("? label")
		r.sendFrom(process, "label")
		r.play("P1 log!, L1 large")
	}
}

func TestADatasetsPushIsUnfinishedUntilItsCardHasArrived(t *testing.T) {
	r := newRig(t)
	r.repo = catalogtest.Do(r.Rig, lifecycle.CreateRepo{User: r.Admin, Type: repos.Dataset, Name: "admin/rows"}).ID
	r.play("? a, ? b, ? c")
	r.send("main", "Upload dataset (part 00000-of-00002)", "1", "a", "b")
	r.play("P0 README.md!")
	r.send("main", "Upload dataset (part 00001-of-00002)", "1", "c")
	r.play("? README.md!, 1 README.md")
}

func TestADatasetsPartAwaitsTheCardThoughItsAnnouncementsAreGone(t *testing.T) {
	r := newRig(t)
	r.repo = catalogtest.Do(r.Rig, lifecycle.CreateRepo{User: r.Admin, Type: repos.Dataset, Name: "admin/rows"}).ID
	r.play("? c")
	r.send("main", "Upload dataset (part 00000-of-00002)", "1", "a", "b")
	r.play("P0 log!")
	r.send("main", "Upload dataset (part 00001-of-00002)", "1", "c")
	r.play("? README.md!, 1 README.md")
	r.send("main", "Upload dataset (part 00000-of-00002)", "1", "a", "b")
	if r.isUnfinished() {
		t.Error("a part that came again has left main unfinished")
	}
}

func TestOnlyTheDatasetsLibrarysLastPartAwaitsACard(t *testing.T) {
	for stage, then := range map[committing.Stage]string{committing.AsAnnounced: "P1 log", committing.AsAnnouncedByDatasets: "P1 log!, ? README.md!, 1 README.md"} {
		for _, announced := range []string{"? a, ? b, ? c", "? a, ? of-a-failed-task, ? b, ? c", "? renamed-a, ? renamed-b, ? renamed-c"} {
			if stage == committing.AsAnnouncedByDatasets && strings.Contains(announced, "-") {
				continue // The library commits all that it announces.
			}
			r := newRig(t)
			r.repo = catalogtest.Do(r.Rig, lifecycle.CreateRepo{User: r.Admin, Type: repos.Dataset, Name: "admin/rows"}).ID
			r.play(announced)
			for i, path := range []string{"a", "b", "c"} {
				if i > 0 && !r.isUnfinished() {
					t.Fatalf("%s: %d of 3 parts pass for whole", announced, i)
				}
				part := r.upload("main", fmt.Sprintf("Add rows (part %05d-of-00003)", i), "1", path)
				part.Stage = stage
				catalogtest.Do(r.Rig, part)
			}
			r.play(then)
		}
	}
}

func TestALastPartEndsOnlyItsOwnUpload(t *testing.T) {
	r := newRig(t)
	r.repo = catalogtest.Do(r.Rig, lifecycle.CreateRepo{User: r.Admin, Type: repos.Dataset, Name: "admin/rows"}).ID
	r.play("? a, ? b")
	r.send("main", "Add rows (part 00000-of-00002)", "1", "a", "b")
	r.play("P1 README.md!, ? x!, ? y!")
	r.send("main", "Add others (part 00000-of-00002)", "1", "x")
	r.send("main", "Add others (part 00001-of-00002)", "1", "y")
	r.play("P1 log!")
	deletes := r.upload("main", "Add rows (part 00001-of-00002)", "1")
	deletes.Changes = []trees.Change{{Path: "log"}}
	catalogtest.Do(r.Rig, deletes)
	r.play("P2 log")
}

func TestAWriteWithTheSameMessageLeavesADeadOneUnfinished(t *testing.T) {
	// "0/2 a" is the first of two parts, and writes a. The rest is as in play.
	for name, steps := range map[string]string{
		"announced":                 "? a, ? b, 0/2 a!, ? x!, ? y!, 0/2 x!, 1/2 y!, ? a!, ? b!, 0/2 a!, 1/2 b",
		"announced before it began": "? x, ? y, ? a, ? b, 0/2 a!, 0/2 x!, 1/2 y!",
		"renamed":                   "0/3 a!, 1/3 b!, 0/3 x!, 1/3 y!, 2/3 z!, 0/3 a!, 1/3 b!, 2/3 c",
		"parts are sent again":      "0/2 a!, 0/2 x!, 0/2 x!, 1/2 y!, 1/2 y!",
		"the other changes nothing": "P1 x y, 0/2 a!, 0/2 x!, 1/2 y!",
		"a rerun":                   "0/3 a!, 1/3 b!, 0/3 a!, 1/3 b!, 2/3 c",
		"two lengths overlap":       "0/2 a!, 0/3 x!, 1/3 y!, 2/3 z!, 1/2 b",
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.repo = catalogtest.Do(r.Rig, lifecycle.CreateRepo{User: r.Admin, Type: repos.Dataset, Name: "admin/rows"}).ID
			for step := range strings.SplitSeq(steps, ", ") {
				if step[1] != '/' {
					r.play(step)
					continue
				}
				r.send("main", fmt.Sprintf("Add rows (part 0000%c-of-0000%c)", step[0], step[2]), "1", step[4:5])
				if r.isUnfinished() != strings.HasSuffix(step, "!") {
					t.Fatalf("after %q, main is unfinished: %v", step, r.isUnfinished())
				}
			}
		})
	}
}

func TestAForcedReleaseEndsAnUploadWhoseOtherFilesNeverCome(t *testing.T) {
	r := newRig(t)
	r.play("P1 a b c d, ? a b c d, 2 a b!")
	release := releasing.ReleaseTag{User: r.Admin, Repo: r.repo, Tag: "prod", Commit: catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo}).Commit, Request: 1}
	catalogtest.Refuses(r.Rig, catalog.Invalid, release)
	release.Force = true
	catalogtest.Do(r.Rig, release)
	if head := catalogtest.Ask(r.Rig, releasing.GetHead{Repo: r.repo, Rev: "prod"}); head.Commit != release.Commit || head.Unfinished != "" {
		t.Errorf("followers are told %+v", head)
	}
	r.play("P1 log, ? x y, 1 x y, ? c d, 3 c d")
}

func TestAMergeEndsTheUploadThatItsPullRequestCompleted(t *testing.T) {
	r := newRig(t)
	r.play("P1 a b c, ? a b c, 2 a!")
	pull := catalogtest.Do(r.Rig, committing.MakeCommit{User: r.Admin, Repo: r.repo, Summary: "again", NewPull: true}).Pull
	r.announce(refname.PullRef(pull), "a", "b", "c")
	r.send(refname.PullRef(pull), "again", "2", "a", "b")
	r.send(refname.PullRef(pull), "again", "1", "c") // The merge will not write this one.
	catalogtest.Do(r.Rig, discussions.Merge{User: r.Admin, Repo: r.repo, Num: pull})
	if r.isUnfinished() {
		t.Error("main is still unfinished")
	}
}

func TestAnUploadThatBeganAtVersion6EndsAtVersion7(t *testing.T) {
	r := newRigAt(t, catalog.V6)
	catalogtest.Do(r.Rig, committing.MakeCommit{User: r.Admin, Repo: r.repo, Summary: "upload", Stage: committing.FirstOfSeveral,
		Changes: []trees.Change{r.Put(r.repo, "a", trees.Large, "1")}})
	catalogtest.Do(r.Rig, catalog.RaiseVersion{To: catalog.V7})
	r.play("? log!, 1 log!, ? c d!")
	r.send("main", "upload (part 2)", "1", "b", "c")
	r.play("P2 log!, 1 d")
}

func TestOnlyAUsersNewestAnnouncementsAreKept(t *testing.T) {
	r := newRig(t)
	r.announce("main", "a", "b")
	for i := range 512 {
		r.announce("main", fmt.Sprint(i), "rest")
	}
	r.play("1 a, 1 0!")
}
