package slab

import "iter"

// Table finds pointers by key and by position. It keeps them in about the order of insertion, so the garbage collector
// visits the values of Blocks sequentially, where a map would cost it a cache miss for each.
type Table[Key comparable, Value any] struct {
	positions     Index[Key, uint32]
	values        []*Value
	freePositions []uint32
}

// NewTable returns an empty Table. The result of getKey must not change while its argument is stored.
func NewTable[Key comparable, Value any](getKey func(*Value) Key) *Table[Key, Value] {
	t := &Table[Key, Value]{}
	t.positions = NewIndex(func(position uint32) Key { return getKey(t.values[position]) })
	return t
}

// FindValue returns nil for an unknown key.
func (t *Table[Key, Value]) FindValue(key Key) *Value {
	if position, exists := t.positions.FindValue(key); exists {
		return t.values[position]
	}
	return nil
}

// GetValue takes a result of AddValue.
func (t *Table[Key, Value]) GetValue(position uint32) *Value { return t.values[position] }

// AddValue inserts a value with a new key. Its position is valid until DeleteKey.
func (t *Table[Key, Value]) AddValue(value *Value) (position uint32) {
	if last := len(t.freePositions) - 1; last >= 0 {
		position, t.freePositions = t.freePositions[last], t.freePositions[:last]
	} else {
		position, t.values = uint32(len(t.values)), append(t.values, nil)
	}
	t.values[position] = value
	t.positions.StoreValue(position)
	return position
}

// DeleteKey does nothing for an unknown key.
func (t *Table[Key, Value]) DeleteKey(key Key) {
	if position, exists := t.positions.FindValue(key); exists {
		t.positions.DeleteKey(key)
		t.values[position], t.freePositions = nil, append(t.freePositions, position)
	}
}

// IterateValues yields the values in the order of their positions.
func (t *Table[Key, Value]) IterateValues() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for _, value := range t.values {
			if value != nil && !yield(value) {
				return
			}
		}
	}
}
