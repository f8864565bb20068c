package query

import (
	"maps"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/mutation"
)

func TestVersionsAndSnapshotsSurviveFlushesMergesAndRestarts(t *testing.T) {
	for name, options := range map[string]clusterOptions{"whole": {nodeCount: 2}, "partitioned": partitionedOptions} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", 4)
				readVersions := func(token mutation.ReadToken) (map[string]table.RowVersion, error) {
					var result Result
					request := GetRequest{Collection: model.reference, Limit: NoLimit, Include: IncludeVersion, Token: token}
					err, versions := cluster.nodes[1].Get(t.Context(), &request, &result), map[string]table.RowVersion{}
					for _, row := range slices.Concat(result.Lists...) {
						versions[string(row.ID)] = row.Version
					}
					return versions, err
				}
				expected, writeCount := map[string]table.RowVersion{}, 0
				requireVersions := func(token mutation.ReadToken, expected map[string]table.RowVersion) {
					t.Helper()
					if versions, err := readVersions(token); err != nil || !maps.Equal(versions, expected) {
						t.Fatalf("token=%d: error=%v, and %d versions differ from the expected %d", token, err, len(versions), len(expected))
					}
				}
				for range 4 {
					token, snapshot := mutation.ReadToken(writeCount+1), maps.Clone(expected)
					upsertedIDs, deletedIDs := model.sampleIDs(700, 1200), model.sampleIDs(100, 1200)
					model.writeRows(record.OperationDelete, deletedIDs)
					for _, id := range deletedIDs {
						writeCount++
						delete(expected, id)
					}
					requireVersions(token, snapshot)
					cluster.restartNodes()
					requireVersions(token, snapshot)
					model.writeRows(record.OperationUpsert, upsertedIDs)
					for _, id := range upsertedIDs {
						writeCount++
						expected[id] = table.RowVersion(writeCount)
					}
					requireVersions(0, expected)
					cluster.truncateLog()
					requireVersions(0, expected)
					cluster.restartNodes()
					requireVersions(mutation.ReadToken(writeCount+1), expected)
					_, err := readVersions(token)
					requireCode(t, err, errcode.StaleRead)
				}
			})
		})
	}
}
