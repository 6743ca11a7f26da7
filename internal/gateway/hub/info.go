package hub

import (
	"encoding/json"
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

type repoJSON struct {
	ObjectID     string   `json:"_id"`
	ID           string   `json:"id"`
	ModelID      string   `json:"modelId,omitempty"`
	CreatedAt    string   `json:"createdAt"`
	LastModified string   `json:"lastModified"`
	Private      bool     `json:"private"`
	Downloads    int      `json:"downloads"` // Neither this nor Likes is counted, but old clients need both.
	Likes        int      `json:"likes"`
	Tags         []string `json:"tags"`
	Pipeline     string   `json:"pipeline_tag,omitempty"`
	Library      string   `json:"library_name,omitempty"`
	Checked      string   `json:"mirrorChecked,omitempty"` // when the upstream last gave this commit for the revision
	Unfinished   string   `json:"unfinished,omitempty"`    // as in progress.Head, for imports and mirrors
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
		ObjectID: catalog.ObjectID(repo.ID), ID: repo.Name,
		CreatedAt: api.Time(repo.Created), LastModified: api.Time(at.Time), Private: repo.Private,
		Tags: append([]string{}, at.Card.Tags...), Pipeline: at.Card.Pipeline, Library: at.Card.Library,
		fullJSON: &fullJSON{Author: repos.OwnerName(repo.Name), SHA: at.ID.String(), UsedStorage: repo.Bytes, XetEnabled: true},
	}
	if repo.Type == repos.Model {
		out.ModelID = repo.Name
	}
	return out
}

// detail adds the parts of a description that cost further reads: the card's metadata and the list of files, as far as
// each is asked for.
func (c *call) detail(out *repoJSON, repo catalog.RepoID, at revisions.Commit, card, files bool) (err error) {
	if card && at.Card.Data != (catalog.SHA256{}) {
		if out.CardData, err = api.Forever(c.Lookup, browsing.GetBlob{Repo: repo, SHA256: at.Card.Data}); err != nil {
			return err
		}
	}
	if !files {
		return nil
	}
	blobs, perEntry := c.flag("blobs"), int64(reporead.PathOnlyMemory)
	if blobs {
		perEntry = reporead.EntryMemory
	}
	all, err := c.readerOf(repo).AllFiles(at, perEntry)
	if err != nil {
		return err
	}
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

// listsByPages reports whether the caller is a download that will ask for the tree, and so needs no list of files. If
// the long answer with that list were refused or cut short, the download could use its old copy.
func (c *call) listsByPages() bool {
	client, _ := api.Stock(c.Request)
	return client.Downloading
}

func (c *call) info(at revisions.Commit) error {
	repo := c.repo
	if err := c.Auth.CheckName(c.Request, c.repo, c.name); catalog.CodeOf(err) == lifecycle.PrivateName {
		// push_to_hub of the datasets library uploads to the name in this answer, which must not lead it into public.
		repo.Name = c.name
	} else if err != nil {
		return err
	} else if err := c.askWhatPushWants(); err != nil {
		return err
	} else {
		repo = c.asToldToPush(c.repo)
	}
	all, out := len(c.expandFields()) == 0, describe(repo, at)
	out.SHA = c.idOf(at)
	if m := api.MirroredOf(c.Request); m != nil && m.Branch != "" {
		out.Checked = api.Time(m.Revision.Checked)
		if !m.Revision.Made.IsZero() {
			out.LastModified = api.Time(m.Revision.Made)
		}
	}
	if _, stock := api.Stock(c.Request); !stock {
		head, err := api.Fresh(c.Lookup, releasing.GetHead{Repo: c.repo.ID, Rev: at.ID.String()})
		if err != nil && catalog.CodeOf(err) != trees.RevisionNotFound { // A squash may have just removed the commit.
			return err
		}
		out.Unfinished = head.Unfinished
	}
	c.process().NoteAsked()
	if err := c.detail(&out, c.repo.ID, at, all || c.expanded("cardData"), all && !c.listsByPages() || c.expanded("siblings")); err != nil {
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
