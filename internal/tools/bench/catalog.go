package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	catalogCollectionCount = 1_000_000
	catalogPageLength      = 100
)

// formatCatalogName has a fixed width, so that a collection's index is its offset in a listing.
func formatCatalogName(index int) string { return fmt.Sprintf("agent-%010d", index) }

// runCatalog creates the collections of one tenant, and then sends each kind of lookup alone, for Options.Duration.
func (r *runner) runCatalog(ctx context.Context) error {
	r.data = &dataset{TenantKeys: map[int]string{}}
	collectionCount := max(catalogPageLength, scaleCount(catalogCollectionCount, r.options.Scale))
	r.report.Dataset = fmt.Sprintf("seed=%d collections=%d", r.options.Seed, collectionCount)
	err := r.createTenants(ctx)
	if err == nil {
		err = r.runPhase(ctx, "collections", collectionCount, func(index int) error {
			_, _, err := r.createCollection(sharedTenant, formatCatalogName(index))
			return err
		})
	}
	if err != nil {
		return err
	}

	tenantPath, collectionsPath := r.formatTenantPath(sharedTenant), r.formatCollectionsPath(sharedTenant)
	databasePath := tenantPath + "/databases/" + databaseName
	// A route returns a request, and a check of its answer.
	routes := map[string]func() (apiRequest, func(body []byte) bool){
		"identity": func() (apiRequest, func([]byte) bool) {
			return apiRequest{path: "/auth/identity"}, expectField("tenant", r.formatTenantName(sharedTenant))
		},
		"get_tenant": func() (apiRequest, func([]byte) bool) {
			return apiRequest{path: tenantPath}, expectField("name", r.formatTenantName(sharedTenant))
		},
		"get_database": func() (apiRequest, func([]byte) bool) {
			return apiRequest{path: databasePath}, expectField("name", databaseName)
		},
		"get_or_create": func() (apiRequest, func([]byte) bool) {
			name := formatCatalogName(rand.IntN(collectionCount))
			return apiRequest{path: collectionsPath, body: formatCreateBody(name)}, expectField("name", name)
		},
		"count_collections": func() (apiRequest, func([]byte) bool) {
			return apiRequest{path: databasePath + "/collections_count"}, func(body []byte) bool { return string(body) == fmt.Sprint(collectionCount) }
		},
		"list_page": func() (apiRequest, func([]byte) bool) {
			offset := rand.IntN(collectionCount - catalogPageLength + 1)
			return apiRequest{path: fmt.Sprintf("%s?offset=%d&limit=%d", collectionsPath, offset, catalogPageLength)}, expectPage(offset)
		},
	}
	r.recorder = newRecorder(time.Now())
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		r.timeRoute(ctx, name, routes[name])
	}
	r.report.Latency = r.recorder.total
	return ctx.Err()
}

func expectField(field, expected string) func([]byte) bool {
	return func(body []byte) bool {
		var fields map[string]any
		return json.Unmarshal(body, &fields) == nil && fields[field] == expected
	}
}

func expectPage(offset int) func([]byte) bool {
	return func(body []byte) bool {
		var page []struct{ Name string }
		isCorrect := json.Unmarshal(body, &page) == nil && len(page) == catalogPageLength
		for index, listed := range page {
			isCorrect = isCorrect && listed.Name == formatCatalogName(offset+index)
		}
		return isCorrect
	}
}

func (r *runner) timeRoute(ctx context.Context, name string, createRequest func() (apiRequest, func([]byte) bool)) {
	ctx, cancel := context.WithTimeout(ctx, r.options.Duration)
	defer cancel()
	rate := r.options.Rate * queriesPerSecond
	if name == "list_page" {
		rate /= catalogPageLength
	}
	generateArrivals(ctx, r.createRandom(5), rate, func(scheduledTime time.Time) {
		r.requests.Go(func() error {
			request, isCorrect := createRequest()
			request.key, request.endpointIndex = r.data.TenantKeys[sharedTenant], -1
			response := fasthttp.AcquireResponse()
			defer fasthttp.ReleaseResponse(response)
			err := r.client.sendRequest(&request, response)
			if r.recorder.recordLatency(scheduledTime, err, name); err == nil && !isCorrect(response.Body()) {
				r.reportViolation(&collectionModel{Path: request.path}, fmt.Errorf("unexpected answer %.200s", response.Body()))
			}
			return nil
		})
	})
	_ = r.requests.Wait()
}
