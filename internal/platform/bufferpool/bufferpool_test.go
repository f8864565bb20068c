package bufferpool

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestClassesCoverEverySize(t *testing.T) {
	for class := range pools {
		if capacity := getCapacity(class); findClass(capacity) != class || findClass(capacity-1) != class-1 {
			t.Errorf("capacity=%d has class=%d and its predecessor has class=%d, expected %d and %d",
				capacity, findClass(capacity), findClass(capacity-1), class, class-1)
		}
	}
	if capacity := getCapacity(len(pools) - 1); capacity != MaxPooledBytes {
		t.Errorf("the last class has capacity=%d, expected %d", capacity, MaxPooledBytes)
	}
}

func TestUnreleasedBuffersShareNoMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var contents [16][]byte
	var buffers [len(contents)]Buffer
	for range 10_000 {
		index, sizeBytes := random.IntN(len(buffers)), random.IntN(1024)
		if count := bytes.Count(contents[index], []byte{byte(index)}); count != len(contents[index]) {
			t.Fatalf("buffer index=%d has kept %d of %d bytes", index, count, len(contents[index]))
		}
		buffers[index].Release()
		buffers[index].Release()
		if contents[index], buffers[index] = AcquireBuffer(sizeBytes); len(contents[index]) != sizeBytes {
			t.Fatalf("length=%d, expected %d", len(contents[index]), sizeBytes)
		}
		copy(contents[index], bytes.Repeat([]byte{byte(index)}, sizeBytes))
	}
	if data, buffer := AcquireBuffer(MaxPooledBytes + 1); len(data) != MaxPooledBytes+1 || buffer != (Buffer{}) {
		t.Errorf("length=%d, expected %d without an owner", len(data), MaxPooledBytes+1)
	}
}
