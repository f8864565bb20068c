package backup

import (
	"context"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// Verify takes the steps of a restore of the backup, and writes nothing. It checks the segments where they are,
// instead of their copies.
func Verify(ctx context.Context, store objectstore.Store, manifest *Manifest) (verify.Report, error) {
	report, err := checkRestorable(ctx, store, manifest)
	if verify.IsDamage(err) || len(report.Damages) > 0 {
		if err := CheckRetained(ctx, store, manifest.ID); err != nil {
			return verify.Report{}, err
		}
	}
	return report, err
}

func checkRestorable(ctx context.Context, store objectstore.Store, manifest *Manifest) (report verify.Report, _ error) {
	image, err := loadClusterImage(ctx, store, manifest)
	if err != nil {
		return report, err
	}
	if report, err = image.checkSegments(ctx, store); err != nil {
		return report, err
	}
	return report, image.convertShards(ctx, store, discardingStore{objectstore.NewMemory()}, manifest, selectMinEpoch(0), &RestoreResult{})
}

// discardingStore accepts every write, and stays empty.
type discardingStore struct{ objectstore.Store }

func (discardingStore) PutObject(context.Context, string, []byte) error { return nil }

func (discardingStore) PutObjectIfMatch(context.Context, string, []byte, objectstore.ETag) (objectstore.ETag, error) {
	return "", nil
}
