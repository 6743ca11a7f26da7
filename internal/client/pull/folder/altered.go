package folder

import (
	"context"
	"fmt"
	"path"

	"granary/internal/clock"
)

// keepAltered gives a second name to each file that somebody has written since it was downloaded, before the pull
// replaces it. Nothing tells damage from the user's work, and a pull must repair the one without destroying the other.
// A link takes no room, and leaves the file where it is if the pull goes no further.
func (l *local) keepAltered(ctx context.Context) error {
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
			return fmt.Errorf("move or delete %q: it has been changed here, and cannot be set aside: %w", l.outside(name), err)
		}
		links, l.setAside = append(links, link), l.outside(dir)
	}
	return l.syncAbove(ctx, links...)
}
