package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	loadBatchSize = 1000
	// sharedWriterCount is the number of concurrent writers of one large collection, over all copies.
	sharedWriterCount = 16
	databaseName      = "memories"
)

// runInParallel calls work for each index below count, until the first error.
func runInParallel(ctx context.Context, concurrency, count int, work func(index int) error) error {
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(concurrency)
	for index := 0; index < count && workerContext.Err() == nil; index++ {
		workers.Go(func() error { return work(index) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (r *runner) formatTenantPath(tenant int) string { return "/tenants/" + r.formatTenantName(tenant) }

func (r *runner) formatTenantName(tenant int) string {
	return fmt.Sprintf("bench%d-%d", r.options.Seed, tenant-bulkTenant)
}

func (r *runner) formatCollectionsPath(tenant int) string {
	return r.formatTenantPath(tenant) + "/databases/" + databaseName + "/collections"
}

func formatCreateBody(name string) []byte {
	return fmt.Appendf(nil, `{"name":%q,"get_or_create":true}`, name)
}

func (r *runner) createTenants(ctx context.Context) error {
	tenants := []int{sharedTenant, bulkTenant}
	for _, model := range r.data.Ranked {
		if model.Index == model.Tenant {
			tenants = append(tenants, model.Tenant)
		}
	}
	var mutex sync.Mutex
	return r.runPhase(ctx, "tenants", len(tenants), func(index int) error {
		adminKey, path := r.options.AdminKey, r.formatTenantPath(tenants[index])
		var created struct{ Key string }
		err := r.client.callSetup("/tenants", adminKey, fmt.Appendf(nil, `{"name":%q}`, r.formatTenantName(tenants[index])), nil, http.StatusConflict)
		if err == nil {
			err = r.client.callSetup(path+"/databases", adminKey, []byte(`{"name":"`+databaseName+`"}`), nil, http.StatusConflict)
		}
		if err == nil {
			err = r.client.callSetup(path+"/keys", adminKey, []byte("{}"), &created)
		}
		mutex.Lock()
		defer mutex.Unlock()
		r.data.TenantKeys[tenants[index]] = created.Key
		return err
	})
}

// createCollection returns the collection's path, and whether it was ever written.
func (r *runner) createCollection(tenant int, name string) (string, bool, error) {
	var created struct {
		ID        string
		Dimension int
	}
	path := r.formatCollectionsPath(tenant)
	err := r.client.callSetup(path, r.data.TenantKeys[tenant], formatCreateBody(name), &created)
	return path + "/" + created.ID, created.Dimension != 0, err
}

func (r *runner) createModelCollection(model *collectionModel) (err error) {
	if model.Path, model.wasWritten, err = r.createCollection(model.Tenant, model.formatName()); model.wasWritten && model.KeyStride == 1 && !r.options.ResumesLoad {
		return fmt.Errorf("the cluster already holds data of seed=%d: use another --seed, or the --state of the run that loaded it", r.options.Seed)
	}
	return err
}

// listBatchRecords returns the records of one batch of the initial load.
func listBatchRecords(model *collectionModel, batchIndex int) (records []keyVersion) {
	for slotIndex := batchIndex * loadBatchSize; slotIndex < min((batchIndex+1)*loadBatchSize, model.InitialSize); slotIndex++ {
		records = append(records, keyVersion{slotIndex, 1})
	}
	return records
}

// findLoadedBatches reports which batches an interrupted load stored. A batch is atomic, so its first record decides.
func (r *runner) findLoadedBatches(model *collectionModel, batchCount int) ([]bool, error) {
	isLoaded := make([]bool, batchCount)
	if !model.wasWritten || batchCount == 1 {
		isLoaded[0] = model.wasWritten
		return isLoaded, nil
	}
	body := appendArray(nil, `{"include":[],"ids":`, batchCount, func(body []byte, batchIndex int) []byte {
		return appendRecordID(body, model.getKey(batchIndex*loadBatchSize))
	})
	var answer json.RawMessage
	if err := r.client.callSetup(model.Path+"/get", r.data.TenantKeys[model.Tenant], append(body, '}'), &answer); err != nil {
		return nil, err
	}
	records, err := parseRecords(answer, batchCount)
	for _, record := range records {
		isLoaded[record.key/model.KeyStride/loadBatchSize] = true
	}
	return isLoaded, err
}

// loadCollection inserts the initial records. Repeating a batch is safe, because nothing else writes during the load.
func (r *runner) loadCollection(ctx context.Context, model *collectionModel, writerCount int) error {
	if model.InitialSize == 0 {
		return nil
	}
	model.Slots = slices.Repeat([]slot{slotLive | 1}, model.InitialSize)
	isLoaded, err := r.findLoadedBatches(model, (model.InitialSize+loadBatchSize-1)/loadBatchSize)
	if err != nil {
		return err
	}
	return runInParallel(ctx, writerCount, len(isLoaded), func(batchIndex int) error {
		if isLoaded[batchIndex] {
			return nil
		}
		records := listBatchRecords(model, batchIndex)
		if err := retrySetup(func() error {
			_, _, err := r.sendWrite(model, writeInsert, records)
			return err
		}); err != nil {
			return fmt.Errorf("load collection %s (--resume-load continues): %w", model.formatName(), err)
		}
		r.loadedRecordCount.Add(int64(len(records)))
		return nil
	})
}

func (r *runner) getSharedWriterCount() int { return max(sharedWriterCount/r.options.CopyCount, 2) }

func (r *runner) loadDataset(ctx context.Context) error {
	if err := r.createTenants(ctx); err != nil {
		return err
	}
	collections := r.data.listCollections()
	if err := r.waitForCopies(ctx, "tenants"); err != nil {
		return err
	}
	if err := r.runPhase(ctx, "collections", len(collections), func(index int) error { return r.createModelCollection(collections[index]) }); err != nil {
		return err
	}
	if err := r.waitForCopies(ctx, "collections"); err != nil {
		return err
	}
	startTime := time.Now()
	err := r.runPhase(ctx, "load", len(collections), func(index int) error {
		if collections[index].Class == classLarge {
			return r.loadCollection(ctx, collections[index], max(1, r.getSharedWriterCount()*len(largeCollectionSizes)/len(r.data.Large)))
		}
		return r.loadCollection(ctx, collections[index], 1)
	})
	r.report.Rates["loaded_records"] = float64(r.loadedRecordCount.Load()) / time.Since(startTime).Seconds()
	return err
}

// waitForCopies returns once every copy has reached the step. The copies meet in a collection.
func (r *runner) waitForCopies(ctx context.Context, step string) error {
	if r.options.CopyCount == 1 {
		return nil
	}
	key := r.data.TenantKeys[sharedTenant]
	runID := int64(r.data.RunCount)
	if !r.options.StartTime.IsZero() {
		// The counts differ once a copy has missed a start time.
		runID = r.options.StartTime.Unix()
	}
	path, _, err := r.createCollection(sharedTenant, fmt.Sprintf("barrier-%d-%s", runID, step))
	if err == nil {
		err = r.client.callSetup(path+"/upsert", key, fmt.Appendf(nil, `{"ids":["%d"],"embeddings":[[0]]}`, r.options.CopyIndex), nil)
	}
	for arrivedCount := 0; err == nil && ctx.Err() == nil; time.Sleep(setupRetryDelay) {
		if err = r.client.callSetup(path+"/count", key, nil, &arrivedCount); arrivedCount >= r.options.CopyCount {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return ctx.Err()
}
