package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	dimension = 384

	distributionUniform    = "uniform"
	distributionClustered  = "clustered"
	distributionPlanted    = "planted"
	distributionEmbeddings = "embeddings"
)

type embedding [dimension]float32

// recordVersion identifies one version of a record.
type recordVersion struct {
	collectionIndex, key int
	version              uint32
}

// vectorDistribution derives unit vectors from its arguments alone. It is immutable.
type vectorDistribution interface {
	fillRecordVector(destination *embedding, record recordVersion)
	// fillQueryVector writes the query that hash determines, for a collection with the keys [0, keyCount).
	fillQueryVector(destination *embedding, collectionIndex, keyCount int, hash uint64)
}

func newVectorDistribution(options *Options) (vectorDistribution, error) {
	seed := contentSeed(options.Seed)
	if (options.Distribution == distributionEmbeddings) != (options.EmbeddingsDirectory != "") {
		return nil, fmt.Errorf("distribution=%s embeddings-dir=%q: set embeddings-dir if and only if distribution=%s",
			options.Distribution, options.EmbeddingsDirectory, distributionEmbeddings)
	}
	switch options.Distribution {
	case distributionUniform:
		return &gaussianDistribution{contentSeed: seed}, nil
	case distributionClustered:
		return newClusteredDistribution(seed), nil
	case distributionPlanted:
		return newPlantedDistribution(seed), nil
	case distributionEmbeddings:
		return readEmbeddings(seed, options.EmbeddingsDirectory)
	}
	return nil, fmt.Errorf("distribution %q is not one of uniform, clustered, planted, embeddings", options.Distribution)
}

// fillGaussian writes the standard normal values that hash determines, and returns their generator.
func (s contentSeed) fillGaussian(destination *embedding, hash uint64) rand.PCG {
	source := rand.NewPCG(hash, uint64(s))
	random := rand.New(source)
	for index := range destination {
		destination[index] = float32(random.NormFloat64())
	}
	return *source
}

func (e *embedding) addScaled(addend *embedding, factor float32) {
	for index, value := range addend {
		e[index] += factor * value
	}
}

func (e *embedding) scaleToUnitNorm() {
	var squaredNorm float32
	for _, value := range e {
		squaredNorm += value * value
	}
	scale := float32(1 / math.Sqrt(float64(squaredNorm)))
	for index := range e {
		e[index] *= scale
	}
}

// gaussianDistribution draws records and queries alike. It is uniform if it has no topics.
type gaussianDistribution struct {
	contentSeed
	topicCenters []embedding
	topicWeights cumulativeWeights
	// spectrum is a power law, repeated so that each topic starts at another dimension.
	spectrum []float32
}

func newClusteredDistribution(seed contentSeed) *gaussianDistribution {
	const topicCount = 500
	// The centers follow the corpus in one random sequence. Saved states depend on that.
	_, random := seed.generateCorpus()
	d, centers := &gaussianDistribution{contentSeed: seed}, make([]embedding, topicCount)
	for topic := range centers {
		d.fillVector(&centers[topic], random.Uint64())
		d.topicWeights.addWeight(1 / float64(topic+1))
	}
	for index := range 2 * dimension {
		d.spectrum = append(d.spectrum, float32(0.3/math.Sqrt(float64(index%dimension+1))))
	}
	d.topicCenters = centers
	return d
}

func (d *gaussianDistribution) fillVector(destination *embedding, hash uint64) {
	state := d.fillGaussian(destination, hash)
	if d.topicCenters != nil {
		topic := d.topicWeights.sampleIndex(rand.New(new(state)).Float64())
		for index, center := range &d.topicCenters[topic] {
			destination[index] = center + destination[index]*d.spectrum[topic%dimension+index]
		}
	}
	destination.scaleToUnitNorm()
}

func (d *gaussianDistribution) fillRecordVector(destination *embedding, record recordVersion) {
	d.fillVector(destination, d.hashRecord(record.collectionIndex, record.key, record.version))
}

func (d *gaussianDistribution) fillQueryVector(destination *embedding, _, _ int, hash uint64) {
	d.fillVector(destination, hash)
}

const (
	plantedGroupSize  = 10
	plantedTopicCount = 100
	// These weights are relative to a topic's center in a record, and to a group's direction in a query.
	plantedResidualWeight, plantedQueryTopicWeight = 0.7, 0.25
)

// plantedDistribution defeats a search that prunes lists by their centroids. A record is the center of a random topic
// plus a residual, which shares one direction with the other keys of its group. A query is such a direction, moved
// towards one more topic. So its nearest records are in unrelated topics.
type plantedDistribution struct {
	contentSeed
	topicCenters [plantedTopicCount]embedding
}

func newPlantedDistribution(seed contentSeed) *plantedDistribution {
	d := &plantedDistribution{contentSeed: seed}
	for topic := range d.topicCenters {
		seed.fillGaussian(&d.topicCenters[topic], seed.hashValues(uint64(topic)))
	}
	return d
}

func (d *plantedDistribution) fillGroupDirection(destination *embedding, collectionIndex, key int) {
	d.fillGaussian(destination, d.hashValues(uint64(collectionIndex), uint64(key/plantedGroupSize)))
}

func (d *plantedDistribution) fillRecordVector(destination *embedding, record recordVersion) {
	var noise embedding
	hash := d.hashRecord(record.collectionIndex, record.key, record.version)
	d.fillGaussian(&noise, hash)
	d.fillGroupDirection(destination, record.collectionIndex, record.key)
	destination.addScaled(&noise, 1)
	destination.addScaled(&d.topicCenters[hash%plantedTopicCount], math.Sqrt2/plantedResidualWeight)
	destination.scaleToUnitNorm()
}

func (d *plantedDistribution) fillQueryVector(destination *embedding, collectionIndex, keyCount int, hash uint64) {
	d.fillGroupDirection(destination, collectionIndex, int(hash%uint64(keyCount)))
	destination.addScaled(&d.topicCenters[d.hashValues(hash)%plantedTopicCount], plantedQueryTopicWeight)
	destination.scaleToUnitNorm()
}
