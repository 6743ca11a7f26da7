package parallel

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
)

func TestItemsThatComeDuringACallShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const items = 1 + mostGathered + 5
		var g Gatherer[int, int]
		sizes, release := make(chan int, items), make(chan struct{})
		echo := func(_ context.Context, in []int) ([]int, error) {
			sizes <- len(in)
			<-release
			if len(in) == 5 {
				return nil, io.EOF
			}
			return in, nil
		}
		for i := range items {
			go func() {
				if got, err := g.Do(t.Context(), i, echo); (err != nil) != (i > mostGathered) || err == nil && got != i {
					t.Errorf("item %d got %d and %v", i, got, err)
				}
			}()
			synctest.Wait()
		}
		close(release)
		synctest.Wait()
		if got := []int{<-sizes, <-sizes, <-sizes}; !slices.Equal(got, []int{1, mostGathered, 5}) {
			t.Errorf("the calls had %v items", got)
		}
	})
}
