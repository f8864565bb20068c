package bench

import (
	"context"
	"fmt"
	"net/http"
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
	var isWritten bool
	if model.Path, isWritten, err = r.createCollection(model.Tenant, model.formatName()); isWritten && model.KeyStride == 1 {
		return fmt.Errorf("the cluster already holds data of seed=%d: use another --seed, or the --state of the run that loaded it", r.options.Seed)
	}
	return err
}

// loadBatch inserts one batch. Repeating it is safe, because nothing else writes during the load.
func (r *runner) loadBatch(model *collectionModel, recordCount int) error {
	kind, records := model.startWrite(writeInsert, recordCount)
	err := retrySetup(func() error {
		_, err := r.sendWrite(model, kind, records)
		return err
	})
	if err != nil {
		return fmt.Errorf("load collection %s: %w", model.formatName(), err)
	}
	model.finishWrite(kind, records, outcomeAcknowledged)
	r.loadedRecordCount.Add(int64(len(records)))
	return nil
}

func (r *runner) loadCollection(ctx context.Context, model *collectionModel, writerCount int) error {
	return runInParallel(ctx, writerCount, (model.InitialSize+loadBatchSize-1)/loadBatchSize, func(batchIndex int) error {
		return r.loadBatch(model, min(loadBatchSize, model.InitialSize-batchIndex*loadBatchSize))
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
			return r.loadCollection(ctx, collections[index], r.getSharedWriterCount())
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
	path, _, err := r.createCollection(sharedTenant, fmt.Sprintf("barrier-%d-%s", r.data.RunCount, step))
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
