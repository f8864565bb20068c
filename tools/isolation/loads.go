package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// load is clientCount clients that each repeat one request.
type load struct {
	name        string
	clientCount int
	// readsSlowly makes the clients read no response before the end of the measurement.
	readsSlowly bool
	// isInvalid says that the answer is 400.
	isInvalid bool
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
	manyVectors  = object{"query_embeddings": generateList(4096, func(int) any { return generateVector() }), "n_results": 200, "include": []string{}}
	manyRegexes  = object{"where_document": object{"$or": generateList(16, func(index int) any { return object{"$regex": fmt.Sprintf(`(?i)\pL{%d}x`, 300+index)} })}}
	distinctKeys = object{
		"ids": generateList(20_000, formatID), "embeddings": generateList(20_000, func(int) any { return generateVector() }),
		"metadatas": generateList(20_000, func(index int) any { return object{fmt.Sprint("a", index): 1, fmt.Sprint("b", index): "x"} }),
	}
	manySearches = object{"searches": generateList(256, func(int) any {
		keywords := object{"$bm25": object{"query": "e t a o i n s h r d l u", "limit": 1000, "default": 0}}
		return object{"rank": object{"$sum": slices.Repeat([]any{keywords}, 3)}, "limit": object{"limit": 10}}
	})}
	longOrder  = object{"order_by": []object{{"key": "absent"}, {"key": "#id"}}, "offset": 999_000, "limit": 10}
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
	{name: "updates", clientCount: 1, prepareRequest: prepareUpdates(1, dataset{recordCount: 100, documentBytes: 15 << 20})},
	{name: "updates-of-metadata", clientCount: 1, prepareRequest: prepareUpdates(1, dataset{recordCount: 100, metadata: generateLargeMetadata(15)})},
	{name: "updates-of-vectors", clientCount: 1, prepareRequest: prepareUpdates(1, dataset{recordCount: 1100, vector: generateWideVector()})},
	{name: "updates-of-collections", clientCount: 32, prepareRequest: prepareUpdates(32, dataset{recordCount: 30_000})},
	{name: "wide-embeddings", clientCount: 32, prepareRequest: prepareDataset(dataset{recordCount: 1100, vector: generateWideVector()}, "get", object{"include": []string{"embeddings"}})},
	{name: "integer-arrays", clientCount: 4, prepareRequest: func(_ context.Context, sender *tenant) request {
		return newPost(sender.CollectionPath+"/upsert", object{
			"ids": generateList(50_000, formatID), "embeddings": generateList(50_000, func(int) any { return generateVector() }),
			"metadatas": slices.Repeat([]any{object{"values": generateList(200, func(index int) any { return 1_000_000 + index })}}, 50_000),
		})
	}},
	{name: "creations", clientCount: 64, prepareRequest: func(_ context.Context, sender *tenant) request {
		metadata := object{"text": strings.Repeat("x", 900<<10)}
		return request{createVariant: func(clientIndex, requestIndex int) request {
			return newPost(sender.CollectionsPath, object{"name": fmt.Sprintf("collection-%d-%d", clientIndex, requestIndex), "metadata": metadata})
		}}
	}},
	{name: "tenant-updates", clientCount: 1000, prepareRequest: func(context.Context, *tenant) request {
		return newRequest(http.MethodPatch, "/tenants/sender", object{"resource_name": "name"})
	}},
	{name: "concurrent-deletes", clientCount: 64, prepareRequest: func(_ context.Context, sender *tenant) request {
		return request{createVariant: func(clientIndex, requestIndex int) request {
			if requestIndex%2 == 1 {
				return newPost(sender.CollectionPath+"/delete", object{"where": object{"user": clientIndex}})
			}
			return newPost(sender.CollectionPath+"/upsert", object{
				"ids": []any{formatID(clientIndex)}, "embeddings": []any{generateVector()}, "metadatas": []any{object{"user": clientIndex}},
			})
		}}
	}},
	{name: "vectors", clientCount: 32, prepareRequest: prepareRecords(4000, 0, "query", manyVectors)},
	{name: "large-searches", clientCount: 32, prepareRequest: prepareDataset(dataset{recordCount: 150_000, vector: generateWideVector()[:384]}, "query", object{
		"query_embeddings": generateList(256, func(int) any { return generateWideVector()[:384] }),
	})},
	{name: "keyword-searches", clientCount: 32, prepareRequest: prepareRecords(1_000_000, 100, "search", manySearches)},
	{name: "order", clientCount: 32, prepareRequest: prepareRecords(1_000_000, 0, "get", longOrder)},
	{name: "groups", clientCount: 32, prepareRequest: prepareRecords(65_000, 0, "count", object{"group_by": "user"})},
	{name: "collections", clientCount: 32, prepareRequest: prepareCollectionsQuery(dataset{recordCount: 4000}, object{
		"query_embeddings": manyVectors["query_embeddings"].([]any)[:64], "n_results": 244,
	})},
	{name: "collections-regex", clientCount: 32, prepareRequest: prepareCollectionsQuery(dataset{recordCount: 100, documentBytes: 4 << 10}, object{
		"query_embeddings": []any{generateVector()}, "where_document": slowRegex["where_document"],
	})},
	{name: "unknown-field", clientCount: 4, isInvalid: true, prepareRequest: func(_ context.Context, sender *tenant) request {
		return newPost(sender.CollectionPath+"/get", object{"unknown": strings.Repeat("\n", 90<<20)})
	}},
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
		return newRequest(http.MethodPut, sender.CollectionPath, object{"new_metadata": object{"text": strings.Repeat("x", 900<<10)}})
	}},
	{name: "lookups", clientCount: 4000, prepareRequest: func(_ context.Context, sender *tenant) request {
		return newPost(sender.CollectionsPath, object{"name": "repeated", "get_or_create": true})
	}},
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
	for clientIndex := range l.clientCount {
		clients.Go(func() {
			for requestIndex, next := 0, sent; time.Now().Before(endTime) && ctx.Err() == nil; requestIndex++ {
				if sent.createVariant != nil {
					next = sent.createVariant(clientIndex, requestIndex)
				}
				startTime := time.Now()
				responses.recordResponse(startTime, sender.sendRequest(ctx, next, output))
			}
		})
	}
	clients.Wait()
	return responses.createSummary()
}
