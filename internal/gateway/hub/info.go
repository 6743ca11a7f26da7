package hub

import (
	"encoding/json"
	"strings"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

type repoJSON struct {
	ObjectID     string   `json:"_id"`
	ID           string   `json:"id"`
	ModelID      string   `json:"modelId,omitempty"`
	CreatedAt    string   `json:"createdAt"`
	LastModified string   `json:"lastModified"`
	Private      bool     `json:"private"`
	Downloads    int      `json:"downloads"` // not counted, but old clients need both
	Likes        int      `json:"likes"`
	Tags         []string `json:"tags"`
	Pipeline     string   `json:"pipeline_tag,omitempty"`
	Library      string   `json:"library_name,omitempty"`
	*fullJSON
	CardData json.RawMessage `json:"cardData,omitempty"`
	Siblings []siblingJSON   `json:"siblings,omitzero"`
}

// fullJSON is what a listing leaves out unless it is asked.
type fullJSON struct {
	Author      string `json:"author"`
	SHA         string `json:"sha"`
	Gated       bool   `json:"gated"`
	Disabled    bool   `json:"disabled"`
	UsedStorage int64  `json:"usedStorage"`
	XetEnabled  bool   `json:"xetEnabled"`
}

type siblingJSON struct {
	Name   string `json:"rfilename"`
	BlobID string `json:"blobId,omitempty"`
	Size   *int64 `json:"size,omitempty"`
	LFS    object `json:"lfs,omitempty"`
}

func describe(repo catalog.Repo, at catalog.Commit) repoJSON {
	author, _, _ := strings.Cut(repo.Name, "/")
	out := repoJSON{
		ObjectID: objectID(repo.ID), ID: repo.Name,
		CreatedAt: api.Time(repo.Created), LastModified: api.Time(at.Time), Private: repo.Private,
		Tags: append([]string{}, at.Card.Tags...), Pipeline: at.Card.Pipeline, Library: at.Card.Library,
		fullJSON: &fullJSON{Author: author, SHA: at.ID.String(), UsedStorage: repo.Bytes, XetEnabled: true},
	}
	if repo.Type == catalog.Model {
		out.ModelID = repo.Name
	}
	return out
}

// detail adds the parts of a description that cost further reads.
func (c *call) detail(out *repoJSON, repo catalog.RepoID, at catalog.Commit, card, files bool) (err error) {
	if card && at.Card.Data != (catalog.SHA256{}) {
		if out.CardData, err = api.Forever(c.Lookup, catalog.GetBlob{Repo: repo, SHA256: at.Card.Data}); err != nil {
			return err
		}
	}
	if !files {
		return nil
	}
	blobs, siblings := c.flag("blobs"), make([]siblingJSON, 0, at.Count)
	err = c.eachFile(repo, at, func(e *catalog.TreeEntry) {
		s := siblingJSON{Name: e.Name}
		if blobs {
			s.BlobID, s.Size = e.Oid.String(), &e.Size
		}
		if blobs && e.Kind == catalog.Large {
			s.LFS = object{"sha256": e.SHA256.String(), "size": e.Size, "pointerSize": len(catalog.Pointer(e.SHA256, e.Size))}
		}
		siblings = append(siblings, s)
	})
	if err == nil {
		out.Siblings = siblings
	}
	return err
}

func (c *call) eachFile(repo catalog.RepoID, at catalog.Commit, visit func(*catalog.TreeEntry)) error {
	for q := (catalog.ListTree{Repo: repo, Root: at.Root, Recursive: true, Limit: catalog.MaxTreePage}); ; {
		list, err := api.Forever(c.Lookup, q)
		for i := range list.Entries {
			if list.Entries[i].IsFile() {
				visit(&list.Entries[i])
			}
		}
		if q.After = list.Next; err != nil || list.Next == "" {
			return err
		}
	}
}

func (c *call) info() error {
	at, err := c.revision()
	if err != nil {
		return err
	}
	query := c.Request.URL.Query()
	all, out := !query.Has("expand") && !query.Has("expand[]"), describe(c.repo, at)
	if err := c.detail(&out, c.repo.ID, at, all || c.expanded("cardData"), all || c.expanded("siblings")); err != nil {
		return err
	}
	return c.reply(out)
}
