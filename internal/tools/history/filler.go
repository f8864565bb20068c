package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/nerola/logvec/internal/platform/clock"
)

// Filler records make a collection large. A batch of them is always written whole, by one writer, so the
// model sees it as a group with one record.
const (
	fillerBatchSize = 200
	// fillerWritesPerRead keeps the reads, which return 200 vectors each, a small part of the load.
	fillerWritesPerRead = 4
)

func listFillerIDs(batchIndex int) []string {
	ids := make([]string, fillerBatchSize)
	for index := range ids {
		ids[index] = fmt.Sprint("filler-", batchIndex*fillerBatchSize+index)
	}
	return ids
}

// writeFiller inserts and then overwrites the batches in turn, and reads some of them.
func (r *Recorder) writeFiller(ctx context.Context, random *rand.Rand, collection *incarnation) {
	batchCount := (r.config.FillerCount + fillerBatchSize - 1) / fillerBatchSize
	collection.fillerBatches = make([]operationLog, batchCount)
	for sequence := 0; batchCount > 0 && clock.SleepFor(ctx, 2*retryDelay+r.config.ThinkTime); sequence++ {
		// Record i of the batch gets the vector of writer + i.
		op := &operation{kind: kindUpsert, writer: r.lastWriter.Add(fillerBatchSize) - fillerBatchSize + 1, members: 1, fields: 1 << fieldVector}
		vectors := make([][]float32, fillerBatchSize)
		for index := range vectors {
			vectors[index] = r.createVector(op.writer + uint32(index))
		}
		r.recordOperation(&collection.fillerBatches[sequence%batchCount], op, func() (err error) {
			body := jsonObject{"ids": listFillerIDs(sequence % batchCount), "embeddings": vectors}
			op.outcome, err = r.sendRequest(r.selectEndpoint(random), http.MethodPost, collection.path+"/upsert", body, nil)
			return err
		})
		if sequence%fillerWritesPerRead == 0 {
			r.readFillerBatch(r.selectEndpoint(random), collection, random.IntN(batchCount))
		}
	}
}

// readFillerBatch reports whether the server answered.
func (r *Recorder) readFillerBatch(endpoint string, collection *incarnation, batchIndex int) bool {
	op, ids := &operation{kind: kindGet}, listFillerIDs(batchIndex)
	r.recordOperation(&collection.fillerBatches[batchIndex], op, func() (err error) {
		var answer getAnswer
		op.outcome, err = r.sendRequest(endpoint, http.MethodPost, collection.path+"/get", jsonObject{"ids": ids, "include": []string{"embeddings"}}, &answer)
		if err == nil {
			op.returned, err = r.convertFillerBatch(&answer, ids)
		}
		return err
	})
	return op.outcome <= outcomeNotFound
}

// convertFillerBatch accepts no record, or all records from one write.
func (r *Recorder) convertFillerBatch(answer *getAnswer, ids []string) (list rowList, err error) {
	if len(answer.IDs) == 0 {
		return list, nil
	}
	if !slices.Equal(answer.IDs, ids) || len(answer.Embeddings) != len(ids) {
		return list, fmt.Errorf("%w: the batch from id=%s has ids=%v and vector_count=%d", errMalformedAnswer, ids[0], answer.IDs, len(answer.Embeddings))
	}
	writer, err := r.decodeVector(answer.Embeddings[0])
	for index, vector := range answer.Embeddings {
		if err == nil && !slices.Equal(vector, r.createVector(writer+uint32(index))) {
			err = fmt.Errorf("%w: id=%s has vector=%v, but id=%s is from writer=%d", errMalformedAnswer, ids[index], vector, ids[0], writer)
		}
	}
	list.addRow(row{writers: [fieldCount]uint32{fieldVector: writer}})
	return list, err
}
