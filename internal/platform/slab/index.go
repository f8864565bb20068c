package slab

import (
	"hash/maphash"
	"iter"
)

var indexSeed = maphash.MakeSeed()

// Index is a hash table whose values determine their keys, so it stores only 32 bits of each key's hash. With a 4-byte
// Value it takes 10 to 15 bytes per element, and has no pointers. Only reads may run concurrently.
type Index[Key comparable, Value any] struct {
	getKey func(Value) Key
	// buckets uses linear probing, and always has an empty element.
	buckets []bucket[Value]
	length  int
}

type bucket[Value any] struct {
	// hash is 0 in an empty bucket.
	hash  uint32
	value Value
}

// NewIndex returns an empty Index. The result of getKey must not change while its argument is stored.
func NewIndex[Key comparable, Value any](getKey func(Value) Key) Index[Key, Value] {
	return Index[Key, Value]{getKey: getKey, buckets: make([]bucket[Value], 8)}
}

func hashKey[Key comparable](key Key) uint32 { return uint32(maphash.Comparable(indexSeed, key)) | 1 }

// getHomePosition is monotonic in hash, so growBuckets accesses memory sequentially.
func (x *Index[Key, Value]) getHomePosition(hash uint32) int {
	return int(uint64(hash) * uint64(len(x.buckets)) >> 32)
}

func (x *Index[Key, Value]) getNextPosition(position int) int {
	if position+1 == len(x.buckets) {
		return 0
	}
	return position + 1
}

// findPosition returns the bucket of key, or else the empty one that ends its probe sequence.
func (x *Index[Key, Value]) findPosition(key Key, hash uint32) int {
	for position := x.getHomePosition(hash); ; position = x.getNextPosition(position) {
		if probed := &x.buckets[position]; probed.hash == 0 || probed.hash == hash && x.getKey(probed.value) == key {
			return position
		}
	}
}

// GetLength returns the number of values.
func (x *Index[Key, Value]) GetLength() int { return x.length }

// FindValue returns the zero Value and false for an unknown key.
func (x *Index[Key, Value]) FindValue(key Key) (Value, bool) {
	found := &x.buckets[x.findPosition(key, hashKey(key))]
	return found.value, found.hash != 0
}

// StoreValue inserts value, or replaces the one with its key.
func (x *Index[Key, Value]) StoreValue(value Value) {
	if x.length >= len(x.buckets)*4/5 {
		x.growBuckets()
	}
	key := x.getKey(value)
	hash := hashKey(key)
	target := &x.buckets[x.findPosition(key, hash)]
	if target.hash == 0 {
		x.length++
	}
	*target = bucket[Value]{hash, value}
}

func (x *Index[Key, Value]) growBuckets() {
	previous := x.buckets
	x.buckets = make([]bucket[Value], len(previous)*3/2)
	for _, moved := range previous {
		if moved.hash != 0 {
			position := x.getHomePosition(moved.hash)
			for x.buckets[position].hash != 0 {
				position = x.getNextPosition(position)
			}
			x.buckets[position] = moved
		}
	}
}

// DeleteKey does nothing for an unknown key.
func (x *Index[Key, Value]) DeleteKey(key Key) {
	vacant, bucketCount := x.findPosition(key, hashKey(key)), len(x.buckets)
	if x.buckets[vacant].hash == 0 {
		return
	}
	// Each following element whose probe sequence includes vacant moves there.
	for position := x.getNextPosition(vacant); x.buckets[position].hash != 0; position = x.getNextPosition(position) {
		home := x.getHomePosition(x.buckets[position].hash)
		if (position-home+bucketCount)%bucketCount >= (position-vacant+bucketCount)%bucketCount {
			x.buckets[vacant], vacant = x.buckets[position], position
		}
	}
	x.buckets[vacant] = bucket[Value]{}
	x.length--
}

// IterateValues yields the values in an unspecified order. The Index must not change meanwhile.
func (x *Index[Key, Value]) IterateValues() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for _, stored := range x.buckets {
			if stored.hash != 0 && !yield(stored.value) {
				return
			}
		}
	}
}
