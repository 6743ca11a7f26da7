package pinning

// This file does for the Rust crate what uploads.go does for the Python client. The crate sends any commit again if it
// misses the answer, and keeps no cookies. But it asks about exactly the files of each commit in one preupload, so the catalog
// remembers when the token last asked about those paths, in the rows that it has for listings.

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/gateway/api"
)

func (p Process) isRust() bool { return api.IsRust(p.Request) }

// asker stands for the token when it asks about these paths of the URL's revision. No revision has a space in its name.
func (p Process) asker(paths []string) freshness.Lister {
	asker, set := p.lister(), slices.Compact(slices.Sorted(slices.Values(paths)))
	asker.Rev += fmt.Sprintf(" %x", sha256.Sum256(fmt.Appendf(nil, "%q", set)))
	return asker
}

func (p Process) noteRustUpload(paths []string) error {
	_, err := api.Do(p.inAnyOrder(), freshness.NoteListing{User: p.Caller.ID, By: p.asker(paths), Seen: freshness.Sighting{Command: p.lastCommand()}})
	return err
}

// rustSender describes a process of the crate, by the last preupload of the commit's paths that its token has made.
func (p Process) rustSender(cmd committing.MakeCommit) (*committing.Sender, error) {
	sender := &committing.Sender{Name: p.askedName(), Shared: true}
	p.describeTry(sender)
	asked, err := api.Read(p.Lookup, freshness.LastListing{By: p.asker(cmd.WrittenPaths())})
	if asked.Command != 0 && cmd.LastWritten() != "" {
		sender.Uploads = []committing.Upload{{ID: asked.Command, Began: asked.Command, Has: committing.Yes}}
	}
	return sender, err
}
