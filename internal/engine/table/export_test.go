package table

// SetMaxWholeReadBytes makes indexed segments above maxBytes be read on demand.
func (c *Config) SetMaxWholeReadBytes(maxBytes uint64) { c.maxWholeReadBytes = maxBytes }

// CountParts returns the number of parts that a read of the group visits.
func (g Group) CountParts(selector *Selector) (int, error) {
	v, err := g.acquireVersion(selector)
	if err != nil {
		return 0, err
	}
	defer g.releaseVersion(v)
	return len(v.parts), nil
}
