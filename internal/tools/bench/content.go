package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	dimension     = 384
	documentBytes = 300
	topicCount    = 500

	distributionUniform   = "uniform"
	distributionClustered = "clustered"
)

type embedding [dimension]float32

// contentGenerator derives records from the seed. It is immutable.
type contentGenerator struct {
	seed uint64
	// text is the corpus from which documents are cut. It needs no JSON escaping.
	text []byte
	// The fields below are nil for the uniform distribution.
	topicCenters []embedding
	topicWeights cumulativeWeights
	// spectrum is a power law, repeated so that each topic starts at another dimension.
	spectrum []float32
}

func newContentGenerator(seed uint64, distribution string) *contentGenerator {
	random := rand.New(rand.NewPCG(seed, 0))
	generator := &contentGenerator{seed: seed, text: make([]byte, 1<<16)}
	for index := range generator.text {
		const alphabet = "etaoinshrdlucmfwypvbg    "
		generator.text[index] = alphabet[random.IntN(len(alphabet))]
	}
	if distribution == distributionClustered {
		centers := make([]embedding, topicCount)
		for topic := range centers {
			generator.fillEmbedding(&centers[topic], random.Uint64())
			generator.topicWeights.addWeight(1 / float64(topic+1))
		}
		for index := range 2 * dimension {
			generator.spectrum = append(generator.spectrum, float32(0.3/math.Sqrt(float64(index%dimension+1))))
		}
		generator.topicCenters = centers
	}
	return generator
}

// hashValues mixes values with the seed, using the SplitMix64 finalizer.
func (g *contentGenerator) hashValues(values ...uint64) uint64 {
	hash := g.seed
	for _, value := range values {
		hash += value + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}

// hashRecord returns the hash that determines one version of a record.
func (g *contentGenerator) hashRecord(collectionIndex, key int, version uint32) uint64 {
	return g.hashValues(uint64(collectionIndex), uint64(key), uint64(version))
}

// fillEmbedding writes the unit vector that hash determines.
func (g *contentGenerator) fillEmbedding(destination *embedding, hash uint64) {
	random := rand.New(rand.NewPCG(hash, g.seed))
	for index := range destination {
		destination[index] = float32(random.NormFloat64())
	}
	if g.topicCenters != nil {
		topic := g.topicWeights.sampleIndex(random.Float64())
		for index, center := range &g.topicCenters[topic] {
			destination[index] = center + destination[index]*g.spectrum[topic%dimension+index]
		}
	}
	var squaredNorm float32
	for _, value := range destination {
		squaredNorm += value * value
	}
	scale := float32(1 / math.Sqrt(float64(squaredNorm)))
	for index := range destination {
		destination[index] *= scale
	}
}

func (g *contentGenerator) getDocument(hash uint64) []byte {
	return g.text[hash%uint64(len(g.text)-documentBytes):][:documentBytes]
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
