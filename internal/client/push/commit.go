package push

import (
	"context"
	"net/http"

	"granary/internal/client/hubapi"
	"granary/internal/format/fnmatch"
)

// commit commits files that have been uploaded. Its request names the head as the parent, so that it cannot land twice
// or late. It is made again for as long as other commits get in first.
func (p *Pusher) commit(ctx context.Context, files []*file) (_ string, err error) {
	added, pushed := make([]hubapi.Added, len(files)), map[string]bool{".gitattributes": true}
	for i, f := range files {
		added[i], pushed[f.path] = hubapi.Added{Path: f.path, Size: f.size(), SHA256: f.sha256, Inline: f.inline}, true
		if f.inline {
			if added[i].Content, err = f.start(f.size()); err != nil {
				return "", err
			}
		}
	}
	doomed := fnmatch.Any(p.Delete)
	for {
		head, err := p.Hub.FindRef(ctx, p.Branch)
		var present []hubapi.File
		if head != "" && len(p.Delete) > 0 {
			present, err = p.Hub.Files(ctx, head)
		}
		if err != nil {
			return "", err
		}
		var deleted []string
		for _, f := range present {
			if !pushed[f.Path] && doomed(f.Path) {
				deleted = append(deleted, f.Path)
			}
		}
		if id, err := p.Hub.Commit(ctx, p.Branch, head, p.Message, deleted, added); hubapi.Status(err) != http.StatusPreconditionFailed {
			return id, err
		}
	}
}
