package piece

import "iter"

// Pages yields the pages of a listing in order, up to the last or to the first that fails.
func Pages(r Range, list func(Range) (ListPage, error)) iter.Seq2[ListPage, error] {
	return func(yield func(ListPage, error) bool) {
		for r := r; ; {
			page, err := list(r)
			if !yield(page, err) || err != nil || !page.More {
				return
			}
			r.After = &page.Pieces[len(page.Pieces)-1].Name
		}
	}
}
