package folder

// This file notices what is written to a local folder while it is being switched: see switch.go.

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"slices"

	"granary/internal/must"
)

// switchStates has the sizes and times that the files of a switch had when they were checked. The key is the folded
// name, since two names may be one to the file system.
type switchStates map[string][]sizeAndTime

func (l *local) statesPath() string { return l.side("states", "") }

// recordStates saves the states of both versions of each path, so that a later pull can finish the switch.
func (l *local) recordStates(ctx context.Context, targets []Target, names []string) error {
	states := switchStates{}
	for _, name := range names {
		states[fold(name)] = append(states[fold(name)], l.known[name].written)
	}
	for _, t := range targets {
		if draft, err := l.root.Lstat(t.Draft); err == nil {
			states[fold(t.final)] = append(states[fold(t.final)], sizeAndTimeOf(draft))
		}
	}
	return l.replace(ctx, l.statesPath(), must.Get(json.Marshal(states)))
}

// setWrittenAside preserves the files under old/ and new/ that have been written to or still may be, and would be lost with those folders.
func (l *local) setWrittenAside(ctx context.Context, names []string) error {
	var states switchStates
	text, _ := l.root.ReadFile(l.statesPath())
	_ = json.Unmarshal(text, &states) // Without the record, more files are set aside, which is safe.
	for _, side := range []string{oldSide, newSide} {
		written, open := map[string]string{}, map[string]string{}
		for _, name := range names {
			hasWriter := side == oldSide && l.hasWriter(l.side(side, name)) // The pull itself may have a new file open.
			info, err := lstat(l.root, l.side(side, name))
			if cannotTell(err) {
				return err
			}
			if err != nil || !info.Mode().IsRegular() {
				continue
			}
			if stays, _ := l.root.Lstat(name); os.SameFile(info, stays) {
				continue
			}
			if !slices.Contains(states[fold(name)], sizeAndTimeOf(info)) {
				written[name] = l.side(side, name)
			} else if hasWriter {
				open[name] = l.side(side, name)
			}
		}
		if err := cmp.Or(l.setAside(ctx, written), l.keepForWriters(ctx, open)); err != nil {
			return err
		}
	}
	return nil
}
