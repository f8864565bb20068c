package bench

import (
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	documentBytes = 300
	// In the mixed workload, one document in longDocumentPeriod has a uniformly random length in this range.
	minLongDocumentBytes, maxLongDocumentBytes = 2 << 10, 8 << 10
	longDocumentPeriod                         = 4
)

// contentSeed determines every record.
type contentSeed uint64

// contentGenerator derives records from the seed. It is immutable.
type contentGenerator struct {
	contentSeed
	vectorDistribution
	// text is the corpus from which documents are cut. It needs no JSON escaping.
	text             []byte
	hasLongDocuments bool
}

func newContentGenerator(options *Options) (*contentGenerator, error) {
	distribution, err := newVectorDistribution(options)
	if err != nil {
		return nil, err
	}
	seed := contentSeed(options.Seed)
	text, _ := seed.generateCorpus()
	return &contentGenerator{seed, distribution, text, options.Workload == WorkloadMixed}, nil
}

// generateCorpus also returns the generator in its state after the corpus.
func (s contentSeed) generateCorpus() ([]byte, *rand.Rand) {
	const alphabet = "etaoinshrdlucmfwypvbg    "
	text, random := make([]byte, 1<<16), rand.New(rand.NewPCG(uint64(s), 0))
	for index := range text {
		text[index] = alphabet[random.IntN(len(alphabet))]
	}
	return text, random
}

// hashValues mixes values with the seed, using the SplitMix64 finalizer.
func (s contentSeed) hashValues(values ...uint64) uint64 {
	hash := uint64(s)
	for _, value := range values {
		hash += value + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}

// hashRecord returns the hash that determines one version of a record.
func (s contentSeed) hashRecord(collectionIndex, key int, version uint32) uint64 {
	return s.hashValues(uint64(collectionIndex), uint64(key), uint64(version))
}

// setQueryVector gives search the fresh vector that hash determines.
func (g *contentGenerator) setQueryVector(search *searchRequest, hash uint64) {
	g.fillQueryVector(&search.vector, search.model.Index, max(1, search.model.getKeyCount()), hash)
}

func (g *contentGenerator) getDocument(hash uint64) []byte {
	length := uint64(documentBytes)
	if g.hasLongDocuments && (hash>>32)%longDocumentPeriod == 0 {
		length = minLongDocumentBytes + (hash>>40)%(maxLongDocumentBytes-minLongDocumentBytes)
	}
	return g.text[hash%(uint64(len(g.text))-length):][:length]
}

const recordIDPrefix = "memory-"

func appendRecordID(destination []byte, key int) []byte {
	return append(strconv.AppendInt(append(destination, `"`+recordIDPrefix...), int64(key), 10), '"')
}

func appendUser(destination []byte, user int) []byte {
	return append(strconv.AppendInt(append(destination, `"user-`...), int64(user), 10), '"')
}

const firstCreatedTime, createdTimeCount = 1_790_000_000, 10_000_000

func getCreatedTime(hash uint64) uint64 { return firstCreatedTime + hash%createdTimeCount }

func getKind(hash uint64) string {
	return [...]string{"fact", "preference", "episode", "plan"}[hash>>62]
}

func appendMetadata(destination []byte, user int, version uint32, hash uint64) []byte {
	destination = appendUser(append(destination, `{"user_id":`...), user)
	destination = strconv.AppendUint(append(destination, `,"version":`...), uint64(version), 10)
	destination = strconv.AppendUint(append(destination, `,"created_at":`...), getCreatedTime(hash), 10)
	return append(append(append(destination, `,"kind":"`...), getKind(hash)...), `"}`...)
}

// computeDistance is the reference for the default space, independent of the server's kernels.
func computeDistance(left, right *embedding) float64 {
	var sums [4]float32
	for index := 0; index < dimension; index += 4 {
		a, b, c, d := left[index]-right[index], left[index+1]-right[index+1], left[index+2]-right[index+2], left[index+3]-right[index+3]
		sums[0], sums[1], sums[2], sums[3] = sums[0]+a*a, sums[1]+b*b, sums[2]+c*c, sums[3]+d*d
	}
	return float64(sums[0] + sums[1] + sums[2] + sums[3])
}

// cumulativeWeights samples indexes in proportion to their weights.
type cumulativeWeights []float64

func (w *cumulativeWeights) addWeight(weight float64) { *w = append(*w, w.getTotal()+weight) }

func (w *cumulativeWeights) getTotal() float64 {
	if len(*w) == 0 {
		return 0
	}
	return (*w)[len(*w)-1]
}

func (w *cumulativeWeights) sampleIndex(uniform float64) int {
	index, _ := slices.BinarySearch(*w, uniform*w.getTotal())
	return index
}
