package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

func formatID(index int) any { return fmt.Sprint(index) }

func generateList(length int, generateElement func(index int) any) []any {
	list := make([]any, length)
	for index := range list {
		list[index] = generateElement(index)
	}
	return list
}

func generateWideVector() []float32 {
	vector := make([]float32, 16_384)
	for index := range vector {
		vector[index] = rand.Float32()
	}
	return vector
}

// generateLargeMetadata returns about 1 MiB per key.
func generateLargeMetadata(keyCount int) object {
	metadata, text := object{}, strings.Repeat("x", 1<<20-100)
	for index := range keyCount {
		metadata[fmt.Sprint("text", index)] = text
	}
	return metadata
}

func prepareRecords(recordCount, documentBytes int, route string, body object) func(context.Context, *tenant) request {
	return prepareDataset(dataset{recordCount: recordCount, documentBytes: documentBytes}, route, body)
}

func prepareDataset(data dataset, route string, body object) func(context.Context, *tenant) request {
	return func(ctx context.Context, sender *tenant) request {
		sender.addRecords(ctx, sender.CollectionPath, data)
		return newPost(sender.CollectionPath+"/"+route, body)
	}
}

// prepareCollectionsQuery sends body to the largest number of collections that one query may have.
func prepareCollectionsQuery(data dataset, body object) func(context.Context, *tenant) request {
	return func(ctx context.Context, sender *tenant) request {
		query := maps.Clone(body)
		query["collections"] = generateList(64, func(index int) any {
			var created struct{ ID string }
			sender.postSetup(ctx, sender.CollectionsPath, object{"name": fmt.Sprint("collection-", index)}, &created)
			sender.addRecords(ctx, sender.CollectionsPath+"/"+created.ID, data)
			return created.ID
		})
		return newPost(strings.TrimSuffix(sender.CollectionsPath, "collections")+"query", query)
	}
}

// prepareUpdates makes each client alternate between an update of one key in all records of its collection, and the
// count that folds it.
func prepareUpdates(collectionCount int, data dataset) func(context.Context, *tenant) request {
	return func(ctx context.Context, sender *tenant) request {
		update := object{"ids": generateList(data.recordCount, formatID), "metadatas": slices.Repeat([]any{object{"k": 1}}, data.recordCount)}
		requests := make([][2]request, collectionCount)
		for index := range requests {
			var created struct{ ID string }
			sender.postSetup(ctx, sender.CollectionsPath, object{"name": fmt.Sprint("collection-", index)}, &created)
			path := sender.CollectionsPath + "/" + created.ID
			sender.addRecords(ctx, path, data)
			requests[index] = [2]request{newPost(path+"/update", update), {method: http.MethodGet, path: path + "/count"}}
		}
		return request{createVariant: func(clientIndex, requestIndex int) request {
			return requests[clientIndex%collectionCount][requestIndex%2]
		}}
	}
}

func prepareCatalogRead(collectionCount, metadataBytes int, pathSuffix string) func(context.Context, *tenant) request {
	return func(ctx context.Context, sender *tenant) request {
		var creations errgroup.Group
		creations.SetLimit(32)
		metadata := object{"text": strings.Repeat("x", metadataBytes)}
		for index := range collectionCount {
			creations.Go(func() error {
				sender.postSetup(ctx, sender.CollectionsPath, object{"name": fmt.Sprint("collection-", index), "metadata": metadata}, &struct{}{})
				return nil
			})
		}
		_ = creations.Wait() // postSetup records the errors.
		return request{method: http.MethodGet, path: sender.CollectionsPath + pathSuffix}
	}
}
