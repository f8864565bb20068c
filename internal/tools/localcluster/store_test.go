package localcluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestIncompleteRestoreHasNoValidLayout(t *testing.T) {
	options := Options{DataDirectory: t.TempDir(), ShardCount: 2}
	err := RestoreDirectory(options, func(objectstore.Store) error {
		if _, err := resolveLayout(&options); !strings.Contains(fmt.Sprint(err), "incomplete") {
			t.Errorf("before the first object: error = %v", err)
		}
		return nil
	})
	if resolved, layoutErr := resolveLayout(&options); err != nil || layoutErr != nil || resolved.ShardCount != 2 {
		t.Fatalf("layout = %+v, errors = %v and %v", resolved, err, layoutErr)
	}
}
