package filter

// CollectKeys adds the metadata keys that the filter reads to keys.
func (f *Filter) CollectKeys(keys map[string]bool) {
	if f.Values != nil {
		keys[string(f.Key)] = true
	}
	for _, child := range f.Children {
		child.CollectKeys(keys)
	}
}
