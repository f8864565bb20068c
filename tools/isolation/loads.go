package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// load is clientCount clients that each repeat one request.
type load struct {
	name        string
	clientCount int
	// readsSlowly makes the clients read no response before the end of the measurement.
	readsSlowly bool
	// prepareRequest writes the data that the request needs.
	prepareRequest func(context.Context, *tenant) request
}

var (
	slowRegex     = object{"where_document": object{"$regex": `e.{0,1000}\d{4}`}}
	absentText    = object{"where_document": object{"$contains": "the absent text"}}
	largeSet      = object{"where": object{"user": object{"$in": generateList(100_000, func(index int) any { return 7 * index })}}, "limit": 10}
	manyNegations = object{
		"where": object{"$and": generateList(4000, func(index int) any { return object{"user": object{"$ne": index}} })}, "query_embeddings": []any{generateVector()},
	}
	manyVectors = object{"query_embeddings": generateList(4096, func(int) any { return generateVector() }), "n_results": 200, "include": []string{}}
	smallUpdate = object{
		"ids": generateList(25, formatID), "metadatas": generateList(25, func(index int) any { return object{"k": index} }),
	}
	manyRegexes  = object{"where_document": object{"$or": generateList(16, func(index int) any { return object{"$regex": fmt.Sprintf(`(?i)\pL{%d}x`, 300+index)} })}}
	distinctKeys = object{
		"ids": generateList(20_000, formatID), "embeddings": generateList(20_000, func(int) any { return generateVector() }),
		"metadatas": generateList(20_000, func(index int) any { return object{fmt.Sprint("a", index): 1, fmt.Sprint("b", index): "x"} }),
	}
	largeWrite = object{
		"ids": generateList(100_000, formatID), "embeddings": generateList(100_000, func(int) any { return generateVector() }),
	}
)

var loads = []load{
	{name: "listings", clientCount: 256, prepareRequest: prepareCatalogRead(10_000, 4000, "")},
	{name: "collection-metadata", clientCount: 256, prepareRequest: prepareCatalogRead(2000, 900<<10, "/collection-0")},
	{name: "regex", clientCount: 32, prepareRequest: prepareRecords(900, 4<<10, "get", slowRegex)},
	{name: "regex-large-documents", clientCount: 1, prepareRequest: prepareRecords(25, 15<<20, "get", slowRegex)},
	{name: "contains", clientCount: 32, prepareRequest: prepareRecords(1_000_000, 100, "get", absentText)},
	{name: "in", clientCount: 32, prepareRequest: prepareRecords(1_000_000, 0, "get", largeSet)},
	{name: "conjunction", clientCount: 16, prepareRequest: prepareRecords(500_000, 0, "query", manyNegations)},
	{name: "slow-readers", clientCount: 300, readsSlowly: true, prepareRequest: prepareRecords(10_000, 4000, "get", object{})},
	{name: "burst", clientCount: 4000, prepareRequest: prepareRecords(225, 4000, "get", object{})},
	{name: "updates", clientCount: 1, prepareRequest: prepareRecords(25, 15<<20, "update", smallUpdate)},
	{name: "vectors", clientCount: 32, prepareRequest: prepareRecords(4000, 0, "query", manyVectors)},
	{name: "writes", clientCount: 32, prepareRequest: prepareRecords(1, 0, "upsert", largeWrite)},
	{name: "deletes", clientCount: 32, prepareRequest: prepareRecords(900, 4<<10, "delete", slowRegex)},
	{name: "offset", clientCount: 32, prepareRequest: prepareRecords(1_000_000, 0, "get", object{"offset": 999_000, "limit": 10})},
	{name: "ids", clientCount: 32, prepareRequest: prepareRecords(1_000_000, 0, "get", object{"ids": generateList(100_000, formatID)})},
	{name: "results", clientCount: 32, prepareRequest: prepareRecords(1_000_000, 0, "query", object{"query_embeddings": []any{generateVector()}, "n_results": 100_000})},
	{name: "regex-compilation", clientCount: 32, prepareRequest: prepareRecords(1, 10, "get", manyRegexes)},
	{name: "metadata-keys", clientCount: 8, prepareRequest: prepareRecords(1, 0, "upsert", distinctKeys)},
	{name: "small-writes", clientCount: 4000, prepareRequest: prepareRecords(1, 0, "upsert", object{"ids": []string{"0"}, "embeddings": []any{generateVector()}})},
	{name: "escapes", clientCount: 2, prepareRequest: func(ctx context.Context, sender *tenant) request {
		write := object{"ids": []string{"0"}, "embeddings": []any{generateVector()}, "documents": []string{strings.Repeat("\x01", 60_000)}}
		sender.postSetup(ctx, sender.CollectionPath+"/upsert", write, &object{})
		return newPost(sender.CollectionPath+"/query", object{"query_embeddings": manyVectors["query_embeddings"]})
	}},
	{name: "metadata-updates", clientCount: 64, prepareRequest: func(_ context.Context, sender *tenant) request {
		update := newPost(sender.CollectionPath, object{"new_metadata": object{"text": strings.Repeat("x", 900<<10)}})
		update.method = http.MethodPut
		return update
	}},
	{name: "lookups", clientCount: 4000, prepareRequest: func(_ context.Context, sender *tenant) request {
		return newPost(sender.CollectionsPath, object{"name": "repeated", "get_or_create": true})
	}},
}

func formatID(index int) any { return fmt.Sprint(index) }

func generateList(length int, generateElement func(index int) any) []any {
	list := make([]any, length)
	for index := range list {
		list[index] = generateElement(index)
	}
	return list
}

func prepareRecords(recordCount, documentBytes int, route string, body object) func(context.Context, *tenant) request {
	return func(ctx context.Context, sender *tenant) request {
		sender.addRecords(ctx, recordCount, documentBytes)
		return newPost(sender.CollectionPath+"/"+route, body)
	}
}

// prepareCatalogRead creates collectionCount collections, or as many as the server accepts.
func prepareCatalogRead(collectionCount, metadataBytes int, pathSuffix string) func(context.Context, *tenant) request {
	return func(ctx context.Context, sender *tenant) request {
		var creations errgroup.Group
		creations.SetLimit(32)
		metadata := object{"text": strings.Repeat("x", metadataBytes)}
		for index := range collectionCount {
			creations.Go(func() error {
				creation := newPost(sender.CollectionsPath, object{"name": fmt.Sprint("collection-", index), "metadata": metadata})
				if status := sender.sendRequest(ctx, creation, io.Discard); status != http.StatusOK && status != http.StatusUnprocessableEntity {
					return fmt.Errorf("create collection %d: status=%d", index, status)
				}
				return nil
			})
		}
		sender.setupErr = errors.Join(sender.setupErr, creations.Wait())
		return request{method: http.MethodGet, path: sender.CollectionsPath + pathSuffix}
	}
}

// stalledWriter discards its input, and accepts none before the time that it holds.
type stalledWriter time.Time

func (w stalledWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Until(time.Time(w)))
	return len(data), nil
}

func (l load) sendRequests(ctx context.Context, sender *tenant, sent request) summary {
	var responses recorder
	var clients sync.WaitGroup
	output, endTime := io.Discard, time.Now().Add(*duration)
	if l.readsSlowly {
		output = stalledWriter(endTime)
	}
	for range l.clientCount {
		clients.Go(func() {
			for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
				if responses.recordResponse(startTime, sender.sendRequest(ctx, sent, output)); ctx.Err() != nil {
					return
				}
			}
		})
	}
	clients.Wait()
	return responses.createSummary()
}
