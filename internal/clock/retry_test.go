package clock

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRetry(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		pause         Pause
		most, failing int
		limit         time.Duration
		want          []time.Duration // when each try began
	}{
		"no pause follows the last try": {Steady(s), 3, 9, time.Hour, []time.Duration{0, s, 2 * s}},
		"success ends it":               {Rising(s), 9, 2, time.Hour, []time.Duration{0, s, 3 * s}},
		"doubling has a ceiling":        {Doubling(s, 3*s), Forever, 4, time.Hour, []time.Duration{0, s, 3 * s, 6 * s, 9 * s}},
		"an ended context gets one try": {Steady(s), 9, 9, 0, []time.Duration{0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), c.limit)
			defer cancel()
			var got []time.Duration
			began := time.Now()
			err := Retry(ctx, c.most, c.pause, func() error {
				if got = append(got, time.Since(began)); len(got) <= c.failing {
					return errors.New("failed")
				}
				return nil
			})
			if !slices.Equal(got, c.want) || time.Since(began) != got[len(got)-1] || (err == nil) != (len(got) > c.failing) {
				t.Errorf("%s: tried at %v, and ended at %v with %v", name, got, time.Since(began), err)
			}
		})
	}
}
