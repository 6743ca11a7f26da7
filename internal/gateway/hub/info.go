package hub

import (
	"encoding/json"
	"fmt"
	"iter"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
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
	expansions
	CardData json.RawMessage `json:"cardData,omitempty"`
	Siblings json.RawMessage `json:"siblings,omitempty"`
}

// fullJSON holds the fields that a list of repositories leaves out unless it is asked for them.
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

func describe(repo repos.Repo, at revisions.Commit) repoJSON {
	out := repoJSON{
		ObjectID: objectID(repo.ID), ID: repo.Name,
		CreatedAt: api.Time(repo.Created), LastModified: api.Time(at.Time), Private: repo.Private,
		Tags: append([]string{}, at.Card.Tags...), Pipeline: at.Card.Pipeline, Library: at.Card.Library,
		fullJSON: &fullJSON{Author: repos.OwnerName(repo.Name), SHA: at.ID.String(), UsedStorage: repo.Bytes, XetEnabled: true},
	}
	if repo.Type == repos.Model {
		out.ModelID = repo.Name
	}
	return out
}

// detail adds the parts of a description that cost further reads.
func (c *call) detail(out *repoJSON, repo catalog.RepoID, at revisions.Commit, card, files bool) (err error) {
	if card && at.Card.Data != (catalog.SHA256{}) {
		if out.CardData, err = api.Forever(c.Lookup, browsing.GetBlob{Repo: repo, SHA256: at.Card.Data}); err != nil {
			return err
		}
	}
	if !files {
		return nil
	}
	all, err := c.allFiles(repo, at)
	if err != nil {
		return err
	}
	blobs := c.flag("blobs")
	out.Siblings, err = c.listing(fmt.Sprintf("siblings %d %x %t", repo, at.Root, blobs), func() any {
		siblings := make([]siblingJSON, 0, at.Count)
		for e := range all {
			s := siblingJSON{Name: e.Name}
			if blobs {
				s.BlobID, s.Size = e.Oid.String(), &e.Size
			}
			if blobs && e.Kind == trees.Large {
				s.LFS = object{"sha256": e.SHA256.String(), "size": e.Size, "pointerSize": len(gitobj.Pointer(e.SHA256, e.Size))}
			}
			siblings = append(siblings, s)
		}
		return siblings
	})
	return err
}

// allFiles fetches a revision's whole tree, in the pages that a recursive listing will ask for.
func (c *call) allFiles(repo catalog.RepoID, at revisions.Commit) (iter.Seq[*trees.TreeEntry], error) {
	held, err := reserveWholeTree(c.Request.Context(), at, c.flag("blobs"))
	if err != nil {
		return nil, err
	}
	defer held.done()
	var pages []trees.TreeEntries
	for q, more := (browsing.ListTree{Repo: repo, Root: at.Root, Recursive: true, Limit: browsing.MaxTreePage}), true; more; {
		list, err := api.Forever(c.Lookup, q)
		if err == nil {
			err = held.add(list.Entries)
		}
		if err != nil {
			return nil, err
		}
		pages, q.After, more = append(pages, list.Entries), list.Next, list.Next != ""
	}
	return func(yield func(*trees.TreeEntry) bool) {
		for _, page := range pages {
			for i := range page {
				if page[i].IsFile() && !yield(&page[i]) {
					return
				}
			}
		}
	}, nil
}

func (c *call) info() error {
	at, err := c.revision()
	if err != nil {
		return err
	}
	all, out := len(c.expandFields()) == 0, describe(c.repo, at)
	out.SHA = c.idOf(at)
	c.noteAsked(at)
	if err := c.detail(&out, c.repo.ID, at, all || c.expanded("cardData"), all || c.expanded("siblings")); err != nil {
		return err
	}
	if err := c.expand(&out.expansions, c.repo.ID, at); err != nil {
		return err
	}
	siblings := out.Siblings
	if siblings == nil {
		return c.reply(out)
	}
	// The list is shared between requests, and is sent as it is because the encoder would copy it.
	out.Siblings = nil
	rest, err := json.Marshal(out)
	if err != nil {
		return err
	}
	return c.replyParts([]byte(`{"siblings":`), siblings, []byte(","), rest[1:])
}
