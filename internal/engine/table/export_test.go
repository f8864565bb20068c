package table

// SetMaxWholeReadBytes makes indexed segments above maxBytes be read on demand.
func (c *Config) SetMaxWholeReadBytes(maxBytes uint64) { c.maxWholeReadBytes = maxBytes }
