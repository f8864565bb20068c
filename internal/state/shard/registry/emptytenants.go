package registry

import "slices"

// HasOnlyEmptyTenants reports whether the shard has a database or a tenant, and no collection.
func (r *Registry) HasOnlyEmptyTenants() bool {
	if r.GetCollectionCount() > 0 {
		return false
	}
	for range r.tenants.IterateValues() {
		return true
	}
	for range r.databases.IterateValues() {
		return true
	}
	return false
}

// RemoveEmptyTenants removes all databases and tenants of a shard without collections. The tombstones, which have no
// names, stay.
func (r *Registry) RemoveEmptyTenants() {
	if r.GetCollectionCount() > 0 {
		return
	}
	for _, database := range slices.Collect(r.databases.IterateValues()) {
		r.removeDatabase(database)
		r.changes.databases = append(r.changes.databases, database.ID)
	}
	r.RetainUsage(nil)
	for _, tenant := range slices.Collect(r.tenants.IterateValues()) {
		r.tenants.DeleteKey(tenant.Name)
	}
}
