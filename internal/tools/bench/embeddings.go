package bench

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/nerola/logvec/internal/platform/wire"
)

// overwriteNoiseNorm moves a later version of a record from its row, like an edit of the passage.
const overwriteNoiseNorm = 0.3

// embeddingsDistribution holds the output of tools/embeddings. Consecutive keys have consecutive rows. A collection
// with more keys than rows repeats them, with other signs of the components in each repetition. That keeps the
// distances within a repetition, and adds no duplicates.
type embeddingsDistribution struct {
	contentSeed
	rows, queries vectorFile
}

// vectorFile holds at least one vector.
type vectorFile []float32

func readVectorFile(path string) (vectorFile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the output of tools/embeddings: %w", err)
	}
	if len(data) == 0 || len(data)%(4*dimension) != 0 {
		return nil, fmt.Errorf("%s has size_bytes=%d, expected a positive multiple of %d", path, len(data), 4*dimension)
	}
	return wire.CastFromBytes[float32](data), nil
}

func (f vectorFile) getVectorCount() uint64 { return uint64(len(f) / dimension) }

// getVector takes index modulo the vector count.
func (f vectorFile) getVector(index uint64) embedding {
	return embedding(f[index%f.getVectorCount()*dimension:])
}

func readEmbeddings(seed contentSeed, directory string) (vectorDistribution, error) {
	rows, err := readVectorFile(filepath.Join(directory, "rows.f32"))
	if err != nil {
		return nil, err
	}
	d := &embeddingsDistribution{contentSeed: seed, rows: rows}
	for _, kind := range []string{"similar", "question", "foreign"} {
		queries, err := readVectorFile(filepath.Join(directory, "queries_"+kind+".f32"))
		if err != nil {
			return nil, err
		}
		d.queries = append(d.queries, queries...)
	}
	return d, nil
}

// applySigns moves vector to the repetition that holds key. The first repetition keeps its signs.
func (d *embeddingsDistribution) applySigns(vector *embedding, key uint64) {
	repetition := key / d.rows.getVectorCount()
	for start := 0; repetition > 0 && start < dimension; start += 64 {
		signBits := d.hashValues(repetition, uint64(start))
		for index := range 64 {
			vector[start+index] *= float32(1 - 2*int(signBits>>index&1))
		}
	}
}

func (d *embeddingsDistribution) fillRecordVector(destination *embedding, record recordVersion) {
	firstRow := d.hashValues(uint64(record.collectionIndex)) % d.rows.getVectorCount()
	*destination = d.rows.getVector(firstRow + uint64(record.key))
	d.applySigns(destination, uint64(record.key))
	if record.version > 1 {
		var noise embedding
		d.fillGaussian(&noise, d.hashRecord(record.collectionIndex, record.key, record.version))
		noise.scaleToUnitNorm()
		destination.addScaled(&noise, overwriteNoiseNorm)
		destination.scaleToUnitNorm()
	}
}

func (d *embeddingsDistribution) fillQueryVector(destination *embedding, _, keyCount int, hash uint64) {
	*destination = d.queries.getVector(d.hashValues(hash))
	d.applySigns(destination, hash%uint64(keyCount))
}
