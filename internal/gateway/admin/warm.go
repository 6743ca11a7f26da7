package admin

import (
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
)

// These routes warm the cache, which means loading a revision into it before anyone pulls it. Any signed-in user who
// can read the repository may do that, as a download would have the same effect. The caller lists a revision and then
// asks for it slice by slice, so it sees the progress, and no gateway keeps any state.
const (
	ListToWarmRoute Route[Revision, WarmList] = "warm/list"
	WarmRoute       Route[Slice, struct{}]    = "warm/load"
)

// Revision names a commit.
type Revision struct {
	Type     repos.RepoType `json:"type"`
	Repo     string         `json:"repo"`
	Revision string         `json:"revision"`
}

// WarmList lists what there is to warm in a commit: each distinct file that lies in bundles, as one Slice.
type WarmList struct {
	Commit string  `json:"commit"`
	Files  []Slice `json:"files"`
}

// Slice is bytes [From, To) of a file.
type Slice struct {
	Type   repos.RepoType `json:"type"`
	Repo   string         `json:"repo"`
	SHA256 catalog.SHA256 `json:"sha256"`
	From   int64          `json:"from"`
	To     int64          `json:"to"`
}

// ServeWarm adds the routes that load the gateways' cache.
func (s *Server) ServeWarm(reader *fileread.Reader) {
	ListToWarmRoute.handle(s, signedIn, s.listToWarm)
	WarmRoute.handleSlow(s, signedIn, func(r *http.Request, c api.Caller, in Slice) (none struct{}, _ error) {
		repo, err := s.auth.Repo(r, c, in.Type, in.Repo, accounts.Read)
		if err != nil {
			return none, err
		}
		file, err := remote.Stable(r.Context(), s.cluster, files.GetFile{Repo: repo.ID, SHA256: in.SHA256})
		if err != nil {
			return none, err
		}
		return none, reader.Warm(r.Context(), file, in.From, in.To)
	})
}

func (s *Server) listToWarm(r *http.Request, c api.Caller, in Revision) (out WarmList, _ error) {
	repo, err := s.auth.Repo(r, c, in.Type, in.Repo, accounts.Read)
	if err != nil {
		return out, err
	}
	commit, err := remote.Fresh(r.Context(), s.cluster, revisions.Resolve{Repo: repo.ID, Rev: in.Revision})
	if err != nil {
		return out, err
	}
	const perEntry = 1 << 10 // bytes of memory for each file: in seen, in the answer, and as JSON
	if err := memory.Use(r.Context(), perEntry*commit.Count+min(4<<10*commit.Count, 4*browsing.MaxTreePageNames)); err != nil {
		return out, err
	}
	out.Commit = commit.ID.String()
	seen := map[catalog.SHA256]bool{}
	for page := (browsing.ListTree{Repo: repo.ID, Root: commit.Root, Recursive: true}); ; {
		list, err := remote.Forever(r.Context(), s.cluster, page)
		for _, e := range list.Entries {
			if e.Xet != (xet.Hash{}) && !seen[e.SHA256] {
				seen[e.SHA256] = true
				out.Files = append(out.Files, Slice{in.Type, in.Repo, e.SHA256, 0, e.Size})
			}
		}
		page.After = list.Next
		if err != nil || list.Next == "" {
			return out, err
		}
	}
}
