package pinning

// This file keeps in cookies what the catalog needs to recognise a commit that is sent again. See committing.Sender.
//
// The client sends a commit again if it does not get the answer. So the catalog must know which uploads the process has
// begun, and which answers it has received. Each preupload and each answer to a commit is called a step, and sets a small
// cookie with a name of its own, which no other thread's answer can overwrite. The oldest steps are deleted first, so a
// process that still has the cookie of an upload also has those of all later steps.
//
// An upload's cookie lists the hashes of its paths, which shows whether a commit belongs to it. A long list would let many
// threads together exceed a proxy's limit on headers. So it goes into one of a few cookies that are reused, and once that
// has been overwritten, the catalog is told only that the commit may belong to the upload.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
)

const (
	// A step's cookie is named after the catalog's last command at the time, and an id. For the answer to a commit its
	// value is heardValue, or toldValue if the commit may be a repeat. For an upload it is the branchKey, a dot, and the
	// list of paths if that is short. It gains lostSuffix when its commit is refused for a stale parent.
	heardValue, toldValue, lostSuffix = "heard", "told", ".lost"
	// forgotCookie has the command of the first step that was deleted.
	forgotCookie = "gr_forgot"
	// folderSummary is what the client calls a commit of upload_folder.
	folderSummary = "Upload folder using huggingface_hub"
	// stepBytes is the room for all steps' cookies, and stepDeletions the most of them that one answer deletes.
	stepBytes, stepDeletions = 3000, 32
	// A long list's cookie is named after its number. Its value is the name of its upload's cookie, and the list.
	listPrefix, longLists = "gr_paths_", 4
	// A list has pathHash bytes of each path's hash. shortList and longList are the most paths in a list of each kind.
	// The client asks about up to 256 paths at a time.
	pathHash, shortList, longList = 3, 16, 256
)

// hasOtherSummary reports whether the commit is called as upload_file, upload_large_folder or the datasets library would call it.
func hasOtherSummary(cmd committing.MakeCommit) bool {
	if path, isUpload := strings.CutPrefix(cmd.Summary, "Upload "); isUpload && len(cmd.Changes) == 1 {
		// The client names the path as it was given, and tidies its start only in the change.
		if strings.HasSuffix(path, cmd.Changes[0].Path+" with huggingface_hub") {
			return true
		}
	}
	return cmd.Summary == committing.LargeFolderSummary || cmd.IsDatasetPart()
}

// step is the cookie of a preupload, or of a commit's answer.
type step struct {
	*http.Cookie
	command, id uint64
}

// mayResend reports whether the client may send a commit twice. Releases of the client before 1.0 never do. Later ones
// have one cookie jar for all their threads, which this file relies on.
func (p Process) mayResend() bool {
	client, stock := api.Stock(p.Request)
	return stock && client.AtLeast(1, 0)
}

// keepsSteps reports whether the process gets cookies for its steps.
func (p Process) keepsSteps() bool {
	_, stock := api.Stock(p.Request)
	return stock
}

// stepPrefix starts the names of steps' cookies. Those of buckets have room of their own, so that a job's many batches do not
// push out the steps of its upload to a repository.
func (p Process) stepPrefix() string {
	if p.Repo.Type == repos.Bucket {
		return "gr_bk_"
	}
	return "gr_up_"
}

// steps lists the request's steps, the newest first.
func (p Process) steps() (all []step) {
	for _, cookie := range p.cookiesStarting(p.stepPrefix()) {
		s := step{Cookie: cookie}
		if _, err := fmt.Sscanf(cookie.Name, p.stepPrefix()+"%x_%x", &s.command, &s.id); err == nil {
			all = append(all, s)
		}
	}
	slices.SortStableFunc(all, func(a, b step) int { return cmp.Compare(b.command, a.command) })
	return all
}

func (p Process) setUploadCookie(name, value string, maxAge int) {
	path := "/api/"
	if p.Repo.Type == repos.Bucket {
		path += "buckets/"
	}
	http.SetCookie(p.W, &http.Cookie{Name: name, Value: value, Path: path, MaxAge: maxAge})
}

// addStep sets a step's cookie and returns its name. It deletes the oldest steps for which there is no room. Unlike
// makeRoomFor, it must delete strictly from the oldest on, even when it cannot delete them all in one answer.
func (p Process) addStep(command, id uint64, value string) string {
	steps, kept := p.steps(), 0
	for used := 0; kept < len(steps) && used < stepBytes; kept++ {
		used += len(steps[kept].Name + "=" + steps[kept].Value + "; ")
	}
	for _, old := range steps[max(kept, len(steps)-stepDeletions):] {
		p.setUploadCookie(old.Name, "", -1)
	}
	if kept < len(steps) && !p.hasCookie(forgotCookie) {
		p.setUploadCookie(forgotCookie, strconv.FormatUint(steps[len(steps)-1].command, 10), 0)
	}
	name := fmt.Sprintf(p.stepPrefix()+"%x_%x", command, id)
	p.setUploadCookie(name, value, 0)
	return name
}

// addUploadStep is addStep for an upload that begins with this request.
func (p Process) addUploadStep(value string) string {
	return p.addStep(p.lastCommand(), 1+rand.Uint64N(1<<40), value)
}

// branchKey identifies the user and the branch. All pull requests share one key, because an upload to a new pull
// request asks about main and then commits to a ref of its own.
func (p Process) branchKey() string {
	rev := p.rev()
	if p.opensPull() || strings.HasPrefix(rev, refname.PullPrefix) {
		rev = refname.PullPrefix
	}
	repo := repos.NameKey(p.Repo.Type, p.askedName()) // a repeat goes to the same name, whichever repository has it by then
	sum := sha256.Sum256(fmt.Append(nil, p.Caller.ID, repo, " ", rev))
	return base64.RawURLEncoding.EncodeToString(sum[:6])
}

func hashPaths(paths ...string) (list []byte) {
	for _, path := range paths {
		sum := sha256.Sum256([]byte(path))
		list = append(list, sum[:pathHash]...)
	}
	return list
}

// NoteUpload records that the process has begun to upload these paths. It will leave out those for whose index ignored is true.
func (p Process) NoteUpload(paths []string, ignored func(i int) bool) error {
	if p.isRust() {
		return p.noteRustUpload(paths)
	} else if !p.keepsSteps() {
		return nil
	}
	if err := p.countPreupload(paths); err != nil {
		return err
	}
	listed := slices.Clone(paths)
	for i := range listed {
		if ignored(i) {
			listed[i] = "" // It keeps its place, since the length of a list shows whether another may follow.
		}
	}
	list, value := base64.RawURLEncoding.EncodeToString(hashPaths(listed...)), p.branchKey()+"."
	if len(paths) <= shortList {
		value += list
	}
	name := p.addUploadStep(value)
	if shortList < len(paths) && len(paths) <= longList {
		p.setUploadCookie(p.spareList(), name+"."+list, 0)
	}
	return nil
}

// countPreupload tells the catalog of a preupload, if upload_large_folder has committed any of its paths before.
func (p Process) countPreupload(paths []string) error {
	if p.opensPull() {
		return nil
	}
	asked := committing.Preupload{User: p.Caller.ID, Repo: p.Repo.ID, Rev: p.rev(), Paths: paths}
	sent, err := api.Read(p.Lookup, committing.HasSentFiles(asked))
	if sent {
		_, err = api.Do(p.Lookup, committing.AskAgainAbout(asked))
	}
	return err
}

func (p Process) opensPull() bool { return api.Flag(p.Request.URL.Query().Get("create_pr")) }

// longLists returns the cookies that carry long lists, each under the name of its upload's cookie.
func (p Process) longLists() map[string]*http.Cookie {
	lists := map[string]*http.Cookie{}
	for _, cookie := range p.cookiesStarting(listPrefix) {
		upload, _, _ := strings.Cut(cookie.Value, ".")
		lists[upload] = cookie
	}
	return lists
}

// spareList returns the name of a long list's cookie that is not in use, or else of the oldest.
func (p Process) spareList() string {
	var spare []string
	for i := range longLists {
		spare = append(spare, listPrefix+strconv.Itoa(i))
	}
	lists := p.longLists()
	for _, s := range p.steps() {
		if list := lists[s.Name]; list != nil && len(spare) > 1 {
			spare = slices.DeleteFunc(spare, func(name string) bool { return name == list.Name })
		}
	}
	return spare[rand.IntN(len(spare))] // at random, so that threads do not all take the same
}

// Sender describes the process for the command's field of that name. It returns nil for a client that is not known,
// or if the stock client opens a pull request with the commit, which it then never sends again.
func (p Process) Sender(cmd committing.MakeCommit) (*committing.Sender, error) {
	if p.isRust() {
		return p.rustSender(cmd)
	} else if cmd.NewPull || !p.keepsSteps() {
		return nil, nil
	}
	sender := p.describeSteps(cmd.LastWritten())
	p.describeRequest(sender, cmd)
	return sender, nil
}

// describeSteps lists the answers that the process has heard and the uploads that it has begun, each with whether it has the path.
func (p Process) describeSteps(path string) *committing.Sender {
	sender := &committing.Sender{Name: p.askedName()}
	for _, s := range p.steps() {
		if s.Value == heardValue {
			sender.Heard = append(sender.Heard, committing.ShortID(s.id))
		}
	}
	for s, has := range p.uploads(path) {
		if strings.HasSuffix(s.Value, lostSuffix) {
			has = committing.No
		}
		sender.Uploads = append(sender.Uploads, committing.Upload{ID: s.id, Began: s.command, Has: has})
	}
	return sender
}

// uploads yields the steps of the process's uploads to this branch, the newest first, and whether each has the path.
func (p Process) uploads(path string) iter.Seq2[step, committing.Match] {
	return func(yield func(step, committing.Match) bool) {
		lists, ours := p.longLists(), p.branchKey()
		for _, s := range p.steps() {
			branch, list := s.branchAndList(lists)
			if branch == ours && !yield(s, listHas(list, path)) {
				return
			}
		}
	}
}

// branchAndList returns an upload's branchKey and its encoded list of paths. lists is the process's longLists.
func (s step) branchAndList(lists map[string]*http.Cookie) (branch, list string) {
	branch, list, _ = strings.Cut(strings.TrimSuffix(s.Value, lostSuffix), ".")
	if long := lists[s.Name]; long != nil {
		_, list, _ = strings.Cut(long.Value, ".")
	}
	return branch, list
}

// describeRequest fills in when the process was last seen, what it has been told, and which of the client's calls it may be in.
func (p Process) describeRequest(sender *committing.Sender, cmd committing.MakeCommit) {
	p.describeTry(sender)
	sender.Copies = p.smallCopies(cmd.Changes)
	if cookie, err := p.Request.Cookie(forgotCookie); err == nil {
		sender.Forgot, _ = strconv.ParseUint(cookie.Value, 10, 64)
	}
	mark := uint64(cmd.Mark())
	for _, s := range p.steps() {
		sender.Seen = max(sender.Seen, s.command)
		if s.Value == toldValue && s.id == mark {
			sender.Told = max(sender.Told, s.command)
		}
	}
	// Only upload_folder repeats a commit, and it neither copies a large file, nor deletes a whole folder, nor sends so many files at once.
	sender.Once = !p.mayResend() || hasOtherSummary(cmd) || cmd.Compared ||
		slices.ContainsFunc(cmd.Changes, func(c trees.Change) bool { return c.Size < 0 || strings.HasSuffix(c.Path, "/") })
	// A small file comes without its preupload if it is a copy, or if the cookies have been dropped in between.
	sender.Folder = committing.WithoutPart(cmd.Summary) == folderSummary || cmd.LastWritten() != "" && !p.hasCookie(lookedUpCookie)
}

// listHas says whether an upload's list has the path. An empty list is one that has been overwritten or was too long.
func listHas(encoded, path string) committing.Match {
	list, _ := base64.RawURLEncoding.DecodeString(encoded)
	if path == "" {
		return committing.No
	} else if len(list) == 0 {
		return committing.Maybe
	}
	wanted := hashPaths(path)
	for hash := range slices.Chunk(list, pathHash) {
		if bytes.Equal(hash, wanted) {
			return committing.Yes
		}
	}
	return committing.No
}

// NoteCommitted records that the process has received the answer to a commit. An answer to what may be a repeat does not
// count as hearing the first one, since the client may be sending the commit again in several pieces, and each must be recognised.
func (p Process) NoteCommitted(cmd committing.MakeCommit, made committing.Committed, refusal error) {
	if cmd.Sender == nil || cmd.Sender.Shared {
		return
	}
	// Steps are ordered by their command numbers. Adding one puts this step after every preupload that the process has made.
	now := p.lastCommand() + 1
	if made.Repeated || catalog.CodeOf(refusal) == committing.MayBeRepeat {
		p.addStep(now, uint64(cmd.Mark()), toldValue)
	} else if refusal == nil && made.Confirm == 0 {
		p.addStep(now, uint64(cmp.Or(made.Receipt, committing.ShortIDOf(made.ID))), heardValue)
	} else if catalog.CodeOf(refusal) == committing.StaleParent {
		p.noteLost(cmd.LastWritten())
	}
}

// noteLost marks the newest upload of the path as one that has lost its parent, so that it is no rival to a later one.
func (p Process) noteLost(path string) {
	for s, has := range p.uploads(path) {
		if has == committing.Yes {
			p.setUploadCookie(s.Name, strings.TrimSuffix(s.Value, lostSuffix)+lostSuffix, 0)
			return
		}
	}
}
