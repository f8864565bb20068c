package tenant

import (
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Checkpoint format, version 1:
//
//	"h"       -> format version (1 byte), machine version (uvarint)
//	"t" name  -> 1 if the tenant is being deleted, otherwise 0 (1 byte), Tenant (CBOR)
const (
	formatVersion   = 1
	headerKey       = "h"
	tenantKeyPrefix = 't'
)

// WriteChanges implements statemachine.Machine.
func (m *machine) WriteChanges(writer statemachine.ChangeWriter) {
	if len(m.dirtyNames) == 0 {
		return
	}
	writer.SetKey([]byte(headerKey), wire.AppendUvarint([]byte{formatVersion}, m.version))
	for _, name := range slices.Sorted(maps.Keys(m.dirtyNames)) {
		key := append([]byte{tenantKeyPrefix}, name...)
		tenant, isDeleting := m.deleting[name]
		if !isDeleting {
			tenant, _ = m.live.Get(name)
		}
		if tenant == nil {
			writer.DeleteKey(key)
		} else {
			writer.SetKey(key, append(wire.AppendBool(nil, isDeleting), wire.Marshal(tenant)...))
		}
	}
	m.dirtyNames = map[string]struct{}{}
}

// LoadKey implements statemachine.Machine.
func (m *machine) LoadKey(key, value []byte) error {
	reader := wire.NewReader(value)
	switch {
	case string(key) == headerKey:
		if version := reader.ReadUint8(); version != formatVersion {
			return errcode.Errorf(errcode.Corruption, "tenant checkpoint has format_version=%d, expected %d", version, formatVersion)
		}
		m.version = reader.ReadUvarint()
	case len(key) > 1 && key[0] == tenantKeyPrefix:
		isDeleting, tenant := reader.ReadBool(), &Tenant{}
		switch {
		case wire.Unmarshal(reader.PeekRemaining(), tenant) != nil || tenant.Name != string(key[1:]):
			reader.Fail()
		case isDeleting:
			m.deleting[tenant.Name] = tenant
		default:
			m.live.Set(tenant.Name, tenant)
		}
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		return errcode.Errorf(errcode.Corruption, "tenant checkpoint entry is malformed: key=%q", key)
	}
	return nil
}

// FinishLoad implements statemachine.Machine. It creates the default tenant in a new cluster.
func (m *machine) FinishLoad() error {
	if m.version == 0 {
		m.storeTenant(&Tenant{Name: DefaultName, Incarnation: DefaultIncarnation})
	}
	return nil
}
