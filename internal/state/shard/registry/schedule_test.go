package registry

import (
	"math/rand/v2"
	"testing"
)

func TestSchedulesMatchAModelAndIdleCollectionsHaveNone(t *testing.T) {
	var table collectionTable
	collections, model := make([]Collection, 3*schedulesPerChunk), make([]ScheduleState, 3*schedulesPerChunk)
	for index := range collections {
		collections[index].table = &table
	}
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 3 {
		for range 4 * len(collections) {
			index := random.IntN(len(collections))
			model[index] = ScheduleState{}
			model[index].QueueKeys[random.IntN(queueKeyCount)] = random.Uint64() * uint64(min(random.IntN(4), 1))
			collections[index].SetSchedule(model[index])
		}
		for index := range collections {
			if state := collections[index].GetSchedule(); state != model[index] {
				t.Fatalf("round=%d index=%d: state=%+v, expected %+v", round, index, state, model[index])
			}
			model[index] = ScheduleState{}
			collections[index].SetSchedule(model[index])
		}
		if len(table.chunks) > 0 {
			t.Fatalf("round=%d: chunk_count=%d, expected 0", round, len(table.chunks))
		}
	}
}
