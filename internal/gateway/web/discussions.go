package web

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/repowrite"
)

func (p *webPage) discussions() error {
	p.Tab = "discussions"
	found, err := api.Fresh(p.Lookup, threads.ListDiscussions{Repo: p.Repo.ID, Start: p.from()})
	if err != nil {
		return err
	}
	return p.show("discussions", "Discussions", fields{"Discussions": found.Page, "Older": older(p.from()+len(found.Page), found.Count)})
}

// num is the number of the discussion that the URL names, or zero, which no discussion has.
func (p *webPage) num() int {
	n, _ := strconv.Atoi(p.Request.PathValue("num"))
	return n
}

func (p *webPage) discussion() error { return p.showThread(http.StatusOK, fields{}) }

func (p *webPage) showThread(status int, data fields) error {
	p.Tab = "discussions"
	// The head is read first, so the commit that the form offers to merge is never newer than the changes shown.
	head, err := api.Fresh(p.Lookup, revisions.Resolve{Repo: p.Repo.ID, Rev: refname.PullRef(p.num())})
	if err != nil && catalog.CodeOf(err) != trees.RevisionNotFound {
		return err
	}
	t, err := api.Fresh(p.Lookup, discussions.GetDiscussion{Repo: p.Repo.ID, Num: p.num()})
	if err != nil {
		return err
	}
	from, to := p.shownOf(len(t.Events), searchPage)
	comments := map[int]template.HTML{}
	for _, e := range t.Events[from:to] {
		if e.Type == threads.Commented {
			if comments[e.Num], err = p.render(e.Text, document{repo: p.Repo, anchors: fmt.Sprint("comment-", e.Num, "-")}); err != nil {
				return err
			}
		}
	}
	writer := p.mayWrite() == nil
	data["D"], data["Events"], data["Comments"], data["Older"] = t.Discussion, t.Events[from:to], comments, older(to, len(t.Events))
	data["Ref"], data["Target"] = refname.PullRef(p.num()), strings.TrimPrefix(t.Discussion.Target, refname.BranchPrefix)
	data["Head"], data["Conflicts"], data["Earlier"] = head.ID, t.Conflicts, from > 0
	data["MayComment"], data["MayMerge"], data["MayClose"] = p.Caller.MayChange() == nil, writer, writer || p.Caller.Name == t.Discussion.Author
	data["HasFiles"] = head.ID != gitobj.Oid{}
	if t.Discussion.Status == threads.Closed && t.Discussion.Target != "" && head.ID == (gitobj.Oid{}) {
		if data["Undoable"], err = p.closings(); err != nil {
			return err
		}
	}
	if err := p.changes(data, t.Changes); err != nil {
		return err
	}
	p.write(status, "discussion", t.Discussion.Title, data)
	return nil
}

func (p *webPage) mayWrite() error {
	_, err := p.auth.Repo(p.Request, p.Caller, p.Repo.Type, p.Repo.Name, accounts.Write)
	return err
}

// maxCommentForm is far above the longest comment, so that one which is too long can be shown again to be shortened.
const maxCommentForm = 2 << 20

// useCommentMemory reserves the memory for reading a discussion's form, and for showing its text again.
func (p *webPage) useCommentMemory() error {
	size := p.Request.ContentLength
	if size < 0 || size > maxCommentForm {
		size = maxCommentForm
	}
	return memory.Use(p.Request.Context(), 8*size)
}

// discuss answers the form under a discussion. A refusal shows the discussion again, and keeps what was typed.
func (p *webPage) discuss() error {
	if err := cmp.Or(p.Caller.MayChange(), p.useCommentMemory()); err != nil {
		return err
	}
	if err := p.Request.ParseForm(); err != nil {
		return api.BadBody(err)
	}
	comment := strings.ReplaceAll(p.Request.PostFormValue("comment"), "\r\n", "\n")
	if strings.TrimSpace(comment) == "" {
		comment = ""
	}
	seen, err := strconv.ParseUint(p.Request.PostFormValue("seen"), 10, 24)
	if err != nil || seen == 0 {
		return api.Invalid("The form is incomplete. Load the discussion again.")
	}
	action := p.Request.PostFormValue("action")
	err = p.act(action, comment, int(seen))
	if err == nil && action != "comment" && comment != "" {
		// A second merge or close does nothing, so its comment has to be made by itself. One that was made is recognised.
		err = p.act("comment", comment, int(seen))
	}
	if err != nil {
		return p.refuse(err, p.showThread, fields{"Draft": comment})
	}
	to := fmt.Sprint(p.Repo.Path(), "/discussions/", p.num())
	// An action adds up to two events. If they may fall beyond the first page, go to a page that shows them.
	if seen >= searchPage-1 {
		to += fmt.Sprint("?from=", seen-searchPage/2)
	}
	return p.redirect(to + "#reply")
}

// unsentComment returns the comment of a form that has failed, so that another page than its own can show it.
func (p *webPage) unsentComment() string {
	if p.Request.Method != http.MethodPost || p.num() == 0 || p.useCommentMemory() != nil {
		return ""
	}
	return p.Request.PostFormValue("comment")
}

// act does what the form's button asks for. seen is how many events the page showed, by which the catalog recognises a
// form that is sent twice or is out of date.
func (p *webPage) act(action, comment string, seen int) (err error) {
	if err := threads.CheckComment(comment); err != nil {
		return err
	}
	if p.Request, err = p.auth.BeginChange(p.Request, p.Repo, p.askedName()); err != nil {
		return err
	}
	cmd := discussions.Discuss{User: p.Caller.ID, Repo: p.Repo.ID, Num: p.num(), Type: threads.StatusChanged, Comment: comment, Seen: seen}
	switch action {
	case "comment":
		cmd.Type = threads.Commented
	case "close":
		cmd.Value = string(threads.Closed)
	case "reopen":
		cmd.Value = string(threads.Open)
	case "merge":
		return p.merge(discussions.Merge{Num: cmd.Num, Comment: comment, Seen: seen})
	default:
		return api.Invalid("The action must be comment, close, reopen or merge.")
	}
	_, err = api.Do(p.Lookup, cmd)
	return err
}

func (p *webPage) merge(cmd discussions.Merge) error {
	if err := p.mayWrite(); err != nil {
		return err
	}
	head, err := hex.DecodeString(p.Request.PostFormValue("head"))
	if err != nil || len(head) != len(cmd.Head) || gitobj.Oid(head) == (gitobj.Oid{}) {
		return api.Invalid("The form does not say which commit to merge.")
	}
	cmd.Head = gitobj.Oid(head)
	_, err = repowrite.Writer{Reader: p.reader(), Store: p.store, User: p.Caller.ID}.Merge(cmd)
	return err
}

// pullOf finds the pull request that a commit was made in. Its number is zero if there is none.
func (p *webPage) pullOf(c revisions.Commit) (threads.Discussion, error) {
	if c.Pull == 0 || c.Pull > p.Repo.Discussions {
		return threads.Discussion{}, nil
	}
	t, err := api.Fresh(p.Lookup, discussions.GetDiscussion{Repo: p.Repo.ID, Num: c.Pull})
	if !slices.ContainsFunc(t.Events, func(e threads.Event) bool { return e.Commit == c.ID }) {
		return threads.Discussion{}, err
	}
	return t.Discussion, nil
}
