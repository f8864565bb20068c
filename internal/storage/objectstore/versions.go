package objectstore

import (
	"context"
	"maps"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// DeleteObject also removes the noncurrent versions that a versioned bucket would keep. The first deletion,
// which is a node's check at its start, shows whether the bucket is versioned.
func (s *s3Store) DeleteObject(ctx context.Context, key string) error {
	if !s.isVersioned.Load() {
		output, err := s.sendDeletion(ctx, key, nil)
		if err != nil || !aws.ToBool(output.DeleteMarker) {
			return s.classifyError(actionDelete, key, err)
		}
		s.isVersioned.Store(true)
	}
	versionIDs, err := s.listVersionIDs(ctx, key)
	if err != nil {
		return err
	}
	// The current version is deleted last, so that a listing still finds the key after an interruption.
	for _, versionID := range slices.Backward(versionIDs) {
		if _, err := s.sendDeletion(ctx, key, versionID); err != nil && getAPIErrorCode(err) != "NoSuchVersion" {
			return s.classifyError(actionDeleteVersion, key, err)
		}
	}
	return nil
}

func (s *s3Store) sendDeletion(ctx context.Context, key string, versionID *string) (*s3.DeleteObjectOutput, error) {
	return sendRequest(ctx, s, func(ctx context.Context, _ ...func(*s3.Options)) (*s3.DeleteObjectOutput, error) {
		return s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key), VersionId: versionID})
	})
}

// listVersionIDs returns the versions of key, newest first, and then its delete markers.
func (s *s3Store) listVersionIDs(ctx context.Context, key string) ([]*string, error) {
	var versionIDs, markerIDs []*string
	fullKey := s.prefix + key
	pages := s3.NewListObjectVersionsPaginator(s.client, &s3.ListObjectVersionsInput{Bucket: &s.bucket, Prefix: &fullKey})
	for pages.HasMorePages() {
		page, err := sendRequest(ctx, s, pages.NextPage)
		if err != nil {
			return nil, s.classifyError(actionListVersions, key, err)
		}
		for _, version := range page.Versions {
			if aws.ToString(version.Key) == fullKey {
				versionIDs = append(versionIDs, version.VersionId)
			}
		}
		for _, marker := range page.DeleteMarkers {
			if aws.ToString(marker.Key) == fullKey {
				markerIDs = append(markerIDs, marker.VersionId)
			}
		}
	}
	return append(versionIDs, markerIDs...), nil
}

type deleteMarkersKey struct{}

// WithDeleteMarkers returns a context in which ListObjects on a versioned bucket also returns the keys behind delete
// markers, and no sizes. An interrupted first DeleteObject leaves such a key with all its versions.
func WithDeleteMarkers(ctx context.Context) context.Context {
	return context.WithValue(ctx, deleteMarkersKey{}, true)
}

func (s *s3Store) listVersionedKeys(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	input := &s3.ListObjectVersionsInput{Bucket: &s.bucket, Prefix: aws.String(s.prefix + prefix)}
	if startAfter != "" {
		input.KeyMarker = aws.String(s.prefix + startAfter)
	}
	objects := map[Object]bool{}
	for pages := s3.NewListObjectVersionsPaginator(s.client, input); pages.HasMorePages() && len(objects) < limit; {
		page, err := sendRequest(ctx, s, pages.NextPage)
		if err != nil {
			return nil, s.classifyError(actionListVersions, prefix, err)
		}
		for _, version := range page.Versions {
			objects[Object{Key: aws.ToString(version.Key)[len(s.prefix):]}] = true
		}
		for _, marker := range page.DeleteMarkers {
			objects[Object{Key: aws.ToString(marker.Key)[len(s.prefix):]}] = true
		}
	}
	return selectFirstObjects(slices.Collect(maps.Keys(objects)), limit), nil
}
