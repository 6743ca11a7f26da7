package cache

import "container/list"

// queue is a list of pages or files, least recently used first, that also keeps their total cost.
type queue[T member] struct {
	list  list.List
	bytes int64
}

type member interface{ cost() int64 }

func (q *queue[T]) push(v T) *list.Element {
	q.bytes += v.cost()
	return q.list.PushBack(v)
}

func (q *queue[T]) remove(e *list.Element) { q.bytes -= q.list.Remove(e).(T).cost() }

// oldest returns the zero T if the queue is empty.
func (q *queue[T]) oldest() (v T) {
	if e := q.list.Front(); e != nil {
		v = e.Value.(T)
	}
	return v
}
