package bench

import (
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
)

const (
	stateFormatVersion = 1
	// sharedTenant owns the large collections, which every copy uses. bulkTenant owns the bulk collection.
	sharedTenant = -1
	bulkTenant   = -2
	// rowsPerUser sets the selectivity of a filter: a tiny share of a large collection, a third of a small one.
	rowsPerUser  = 2_000
	minUserCount = 3
	sizeSigma    = 1.0
)

// dataset is this copy's part of the data. The exported fields are saved between runs.
type dataset struct {
	FormatVersion int
	// Description holds the options that determine the data.
	Description string
	RunCount    int
	// TenantKeys maps a tenant to its API key.
	TenantKeys map[int]string
	// Ranked holds the small and medium collections, most popular first.
	Ranked []*collectionModel
	Large  []*collectionModel
	Bulk   *collectionModel
	// GlobalWeight is the sum of the popularity of the ranked collections of all copies.
	GlobalWeight float64
	// WakeCount is the number of collections that earlier wake bursts have passed.
	WakeCount int
}

func describeDataset(options *Options) string {
	share := options.getBackgroundShare()
	description := fmt.Sprintf("seed=%d scale=%g large-scale=%g mean-size=%g distribution=%s copy=%d/%d", options.Seed,
		options.Scale*share, options.LargeScale*share, options.MeanSize, options.Distribution, options.CopyIndex, options.CopyCount)
	if options.IsSmallOnly {
		description += " small-only"
	}
	if options.hasFleet() {
		description += fmt.Sprint(" fleet-collections=", options.FleetCollectionCount)
	}
	if options.Workload == WorkloadMixed {
		description += " long-documents"
	}
	if options.EmbeddingsDirectory != "" {
		description += " embeddings-dir=" + options.EmbeddingsDirectory
	}
	return description
}

func scaleCount(count int, scale float64) int { return int(math.Ceil(float64(count)*scale - 1e-6)) }

func getPopularity(rank int) float64 { return math.Pow(float64(rank+1), -zipfExponent) }

func planDataset(options *Options) *dataset {
	scale := options.Scale * options.getBackgroundShare()
	planned := &dataset{FormatVersion: stateFormatVersion, Description: describeDataset(options), TenantKeys: map[int]string{}}
	if options.hasFleet() {
		planned.Large = planFleet(options)
		return planned
	}
	random := rand.New(rand.NewPCG(options.Seed, 1))
	mediumCount, tenants := scaleCount(mediumCollectionCount, scale), scaleCount(tenantCount, scale)
	if options.IsSmallOnly {
		mediumCount = 0
	}
	rankedCount := scaleCount(smallCollectionCount, scale) + mediumCount
	for index := range rankedCount {
		model := &collectionModel{Index: index, Class: classSmall, Tenant: index % tenants, KeyStride: 1, Cap: smallCollectionCap}
		// Selection sampling gives the medium collections uniformly random ranks.
		if random.IntN(rankedCount-index) < mediumCount {
			mediumCount--
			model.Class, model.Cap = classMedium, mediumCollectionCap
			model.InitialSize = mediumCollectionMin + random.IntN(mediumCollectionCap-mediumCollectionMin)
		} else {
			size := options.MeanSize * math.Exp(sizeSigma*random.NormFloat64()-sizeSigma*sizeSigma/2)
			model.InitialSize = min(max(int(math.Round(size)), 1), smallCollectionCap)
		}
		model.UserCount = max(model.InitialSize/rowsPerUser, minUserCount)
		planned.GlobalWeight += getPopularity(index)
		if model.Tenant%options.CopyCount == options.CopyIndex {
			planned.Ranked = append(planned.Ranked, model)
		}
	}
	for index, size := range largeCollectionSizes {
		if size = scaleCount(size, options.LargeScale*options.getBackgroundShare()); size > 0 && !options.IsSmallOnly {
			planned.Large = append(planned.Large, planLargeCollection(options, -1-index, size))
		}
	}
	return planned
}

func planLargeCollection(options *Options, index, size int) *collectionModel {
	model := planSharedCollection(options, index, classLarge, sharedTenant, size)
	model.InitialSize = model.Cap
	return model
}

func planSharedCollection(options *Options, index int, class sizeClass, tenant, size int) *collectionModel {
	return &collectionModel{
		Index: index, Class: class, Tenant: tenant, KeyStride: options.CopyCount, KeyOffset: options.CopyIndex,
		Cap: (size + options.CopyCount - 1 - options.CopyIndex) / options.CopyCount, UserCount: max(size/rowsPerUser, minUserCount),
	}
}

// listCollections returns every collection, the largest first.
func (d *dataset) listCollections() []*collectionModel {
	var collections []*collectionModel
	if d.Bulk != nil {
		collections = append(collections, d.Bulk)
	}
	return append(append(collections, d.Large...), d.Ranked...)
}

// readDataset returns an error that matches fs.ErrNotExist if no run has saved its state.
func readDataset(options *Options) (*dataset, error) {
	file, err := os.Open(options.StatePath)
	if err != nil {
		return nil, err
	}
	var saved dataset
	if err := errors.Join(gob.NewDecoder(file).Decode(&saved), file.Close()); err != nil {
		return nil, fmt.Errorf("read state=%s: %w", options.StatePath, err)
	}
	if expected := describeDataset(options); saved.FormatVersion != stateFormatVersion || saved.Description != expected {
		return nil, fmt.Errorf("state=%s has format version %d and %s; expected version %d and %s",
			options.StatePath, saved.FormatVersion, saved.Description, stateFormatVersion, expected)
	}
	return &saved, nil
}

func (d *dataset) writeDataset(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(d), file.Close())
}
