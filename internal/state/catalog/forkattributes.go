package catalog

// A fork has the attributes that its source has at the commit, when the lock has stopped the source's writes. The command
// carries an earlier copy, because Apply cannot read large attributes.

import (
	"bytes"
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// sourceAttributes says which attributes of a fork's command are copies that the client has read from the source.
type sourceAttributes struct {
	// HasOwnMetadata excludes the metadata. The configuration is always a copy.
	HasOwnMetadata bool `cbor:"1,keyasint,omitempty"`
}

// changedAttributes has the attributes of a fork's source that differ from the command's copies. The others are nil.
type changedAttributes struct {
	Metadata      *[]byte `cbor:"1,keyasint,omitempty"`
	Configuration *[]byte `cbor:"2,keyasint,omitempty"`
}

func (c changedAttributes) applyChanges(fork *Collection) {
	fork.Metadata, fork.Configuration = *cmp.Or(c.Metadata, &fork.Metadata), *cmp.Or(c.Configuration, &fork.Configuration)
}

// findChanges returns errcode.Fenced for the change of a large attribute, which Apply cannot read.
func (a *sourceAttributes) findChanges(fork *Collection, source *entry) (changed changedAttributes, _ error) {
	hasOldConfiguration := hashConfiguration(fork.Configuration) != source.configuration.hash
	hasOldMetadata := !bytes.Equal(fork.Metadata, source.metadata)
	if source.largeMetadata != nil {
		hasOldMetadata = xxhash.Sum64(fork.Metadata) != source.largeMetadata.checksum
	}
	if hasOldMetadata = hasOldMetadata && !a.HasOwnMetadata; hasOldMetadata && source.largeMetadata != nil ||
		hasOldConfiguration && source.configuration.length > maxSmallAttributeBytes {
		return changed, errcode.Errorf(errcode.Fenced, "the attributes of collection [%s] changed concurrently", source.id)
	}
	if hasOldMetadata {
		changed.Metadata = new(append([]byte{}, source.metadata...))
	}
	if hasOldConfiguration {
		changed.Configuration = new(append([]byte{}, *source.configuration.data.Load()...))
	}
	return changed, nil
}

// forkOptions has the attributes that a fork does not take from its source.
type forkOptions struct {
	sourceAttributes
	name     string
	metadata []byte
}

func (o *forkOptions) copyAttributes(fork, source *Collection) {
	if fork.Metadata, fork.Configuration = source.Metadata, source.Configuration; o.HasOwnMetadata {
		fork.Metadata = o.metadata
	}
}
