package folder

import (
	"context"
	"fmt"
	"path"

	"granary/internal/clock"
)

// setAlteredAside preserves each file that somebody has written to since it was downloaded, before the pull replaces
// it. The change may be damage, which the pull must repair, or the user's work, which it must not destroy, and it
// cannot tell which. So it gives the file a hard link in the work folder. That takes no room, and leaves the file where
// it is if the pull goes no further.
func (l *local) setAlteredAside(ctx context.Context) error {
	dir := path.Join(l.work, "altered", clock.Now().UTC().Format("2006-01-02T15-04-05.000"))
	var links []string
	for name, known := range l.known {
		if !known.isAltered() {
			continue
		}
		link := path.Join(dir, name)
		err := l.root.MkdirAll(path.Dir(link), 0o777)
		if err == nil {
			err = l.root.Link(name, link)
		}
		if err != nil {
			return fmt.Errorf("move or delete %q: it has been changed here, and cannot be set aside: %w", l.fullPath(name), err)
		}
		links = append(links, link)
		l.setAside = l.fullPath(dir)
	}
	return l.syncAbove(ctx, links...)
}
