package payload

// The limits lie well above what the official clients and agent frameworks send. docs/guide/api.md lists them.
const (
	// MaxBodyBytes holds a batch of MaxBatchBytes in base64.
	MaxBodyBytes = 192 << 20
	// MaxBatchBytes bounds the values of an encoded write, which query nodes and compactors hold whole. It holds AdvertisedBatchSize
	// records of 24 KiB, such as 4,096 dimensions and 8 KiB of other fields.
	MaxBatchBytes = 128 << 20
	// AdvertisedBatchSize is the max_batch_size by which clients split their writes. It is Chroma's value.
	AdvertisedBatchSize = 5461

	// maxRecordCount bounds the records of a write and the IDs of a selector. It is below the default
	// backlog limit, so a collection can always admit one batch.
	maxRecordCount   = 100_000
	maxDimension     = 16_384
	maxIDBytes       = 4 << 10
	maxURIBytes      = 64 << 10
	maxDocumentBytes = 16 << 20

	maxMetadataKeyCount   = 4096
	maxMetadataKeyBytes   = 1 << 10
	maxMetadataValueBytes = 1 << 20

	maxQueryVectorCount = 4096
	// maxResultCount bounds n_results times the number of query vectors.
	maxResultCount = 1_000_000

	// maxQueriedCollectionCount bounds a query over several collections.
	maxQueriedCollectionCount = 64

	// maxOrderKeyCount bounds order_by, and each list of keys in the group_by of a search.
	maxOrderKeyCount = 8

	maxSearchCount      = 256
	maxSelectedKeyCount = 256
	maxRankDepth        = 64
	maxRankNodeCount    = 1024
	// These bound the $knn and $bm25 nodes of one search, and of a request. maxResultCount bounds the sum of their limits.
	maxRetrieverCount, maxTotalRetrieverCount = 32, 1024
	maxQueryTextBytes                         = 64 << 10
	// maxTermCount bounds the elements of a sparse vector, and those of all queries of a search request with their distinct tokens.
	maxTermCount = 65_536

	// A filter is evaluated on every row, so its size bounds the cost of a scan. A $in list is a hash set.
	maxFilterDepth      = 64
	maxFilterNodeCount  = 4096
	maxFilterValueCount = 100_000
	maxFilterRegexCount = 16
	maxFilterBytes      = 8 << 20
	// maxSelectorIDBytes bounds the IDs of a get, query or delete, which every partition receives.
	maxSelectorIDBytes = 32 << 20

	minNameLength = 3
	maxNameLength = 512
	// maxSettingsBytes bounds a body that has no records: collection, database and tenant requests.
	maxSettingsBytes = 1 << 20
)
