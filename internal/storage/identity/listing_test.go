package identity

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestStoreThatDoesNotListItsRecordIsRefused(t *testing.T) {
	err := checkAccess(t.Context(), objectstore.NewMemory(), []prefixRecord{{ClusterID: "cluster", EndpointCount: 1}}, ReadOnly)
	if !strings.Contains(fmt.Sprint(err), "--s3-prefix") {
		t.Fatalf("error = %v, expected a refusal of the prefix", err)
	}
}
