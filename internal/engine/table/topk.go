package table

import "slices"

// topK keeps the first limit of the added values, in the order of compare. It sorts whenever it holds twice as many.
type topK[T any] struct {
	compare func(left, right T) int
	limit   int
	values  []T
	// isFull is set once getThreshold is valid.
	isFull bool
}

// getThreshold returns a value that limit added values do not follow.
func (t *topK[T]) getThreshold() *T { return &t.values[t.limit-1] }

func (t *topK[T]) addValue(value T) {
	if t.values = append(t.values, value); len(t.values)%t.limit == 0 {
		t.sortValues()
	}
}

// sortValues returns the first limit values.
func (t *topK[T]) sortValues() []T {
	slices.SortFunc(t.values, t.compare)
	if t.isFull = len(t.values) >= t.limit; t.isFull {
		t.values = t.values[:t.limit]
	}
	return t.values
}
