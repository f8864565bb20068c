package staging

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func stageBody(t *testing.T, id logproto.RequestID, data []byte, stores ...*Store) {
	t.Helper()
	for _, store := range stores {
		if err := store.AddBody(id, data); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRandomMessagesAreRestoredExactly(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	createBytes := func(length int) []byte {
		data := make([]byte, length)
		_, _ = source.Read(data)
		return data
	}
	var leader, follower Store
	var elider Elider
	for range 200 {
		parts, stagedBytes := make([][]byte, 1+random.IntN(4)), 0
		for index := range parts {
			for range random.IntN(3) {
				id, data := logproto.NewRequestID(), createBytes(1000+random.IntN(100))
				stageBody(t, id, data, &leader, &follower)
				parts[index] = append(parts[index], createBytes(random.IntN(3))...)
				elider.AddBody(leader.TakeBody(id), len(parts[index]), []string{"follower"})
				parts[index], stagedBytes = append(parts[index], data...), stagedBytes+len(data)
			}
			parts[index] = append(parts[index], createBytes(random.IntN(3))...)
		}
		if elider.ElideMessage("other", parts) != nil {
			t.Fatal("a body was omitted for a target that does not hold it")
		}
		elided, expected := bytes.Join(elider.ElideMessage("follower", parts), nil), bytes.Join(parts, nil)
		if stagedBytes == 0 {
			continue
		}
		if restored, err := follower.RestoreMessage(elided); err != nil || !bytes.Equal(restored, expected) || len(elided) > stagedBytes/10 {
			t.Fatalf("restored %d bytes from %d, expected %d: %v", len(restored), len(elided), len(expected), err)
		}
		if elider.ElideMessage("follower", parts) != nil || elider.sizeBytes+leader.GetSizeBytes()+follower.GetSizeBytes() > 0 {
			t.Fatal("a body remains after its message")
		}
	}
}

func TestDifferingCopiesAreNotSubstituted(t *testing.T) {
	var leader, follower Store
	var elider Elider
	id := logproto.NewRequestID()
	stageBody(t, id, []byte("leader"), &leader)
	stageBody(t, id, []byte("LEADER"), &follower)
	elider.AddBody(leader.TakeBody(id), 0, []string{"follower"})
	if elider.ElideMessage("follower", [][]byte{[]byte("leadeR")}) != nil {
		t.Error("another entry was taken for the body")
	}
	_, err := follower.RestoreMessage(bytes.Join(elider.ElideMessage("follower", [][]byte{[]byte("leader")}), nil))
	if errcode.GetCode(err) != errcode.NotFound {
		t.Errorf("error=%v for a follower's differing copy, expected NotFound", err)
	}
}

func TestBodiesAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var store Store
		var elider Elider
		data := make([]byte, maxStagedBytes/8)
		for index := range 9 {
			if err := store.AddBody(logproto.NewRequestID(), data); (errcode.GetCode(err) == errcode.Overloaded) != (index == 8) {
				t.Fatalf("body index=%d: error=%v", index, err)
			}
			elider.AddBody(&Body{Data: data, id: logproto.NewRequestID()}, 0, []string{"follower"})
		}
		elidedCount := 0
		for elider.ElideMessage("follower", [][]byte{data}) != nil {
			elidedCount++
		}
		elider.AddBody(&Body{Data: data}, 0, []string{"follower"})
		time.Sleep(retention + time.Second)
		if elidedCount != 8 || store.GetSizeBytes() > 0 || elider.ElideMessage("follower", [][]byte{data}) != nil {
			t.Errorf("elided_count=%d and staged_bytes=%d, expected 8 and no body after retention", elidedCount, store.GetSizeBytes())
		}
	})
}
