package tenant

import (
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Checkpoint format, version 1:
//
//	"h"       -> format version (1 byte), machine version (uvarint)
//	"t" name  -> 1 if the tenant is being deleted, otherwise 0 (1 byte), Tenant (CBOR)
//	"b" incarnation (8 bytes) -> BinEntry (CBOR), from version.RecycleBin
//	"r"       -> revocationState (CBOR), from version.StateValidation
const (
	formatVersion   = 1
	headerKey       = "h"
	tenantKeyPrefix = 't'
	binKeyPrefix    = 'b'
	revocationsKey  = "r"
)

func (m *machine) writeTenants(writer statemachine.ChangeWriter) {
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

func (m *machine) writeBinEntries(writer statemachine.ChangeWriter) {
	for incarnation := range m.dirtyBinEntries {
		key := wire.AppendUint64([]byte{binKeyPrefix}, incarnation)
		if stored := m.bin[incarnation]; stored != nil {
			writer.SetKey(key, wire.Marshal(stored))
		} else {
			writer.DeleteKey(key)
		}
	}
	clear(m.dirtyBinEntries)
}

func (m *machine) loadBinEntry(key, value []byte) error {
	loaded := &BinEntry{}
	if wire.Unmarshal(value, loaded) != nil || loaded.Tenant == nil {
		return errcode.Errorf(errcode.Corruption, "tenant checkpoint entry is malformed: %s", statemachine.DescribeKey(key))
	}
	m.insertBinEntry(loaded)
	return nil
}

func (m *machine) loadKey(key, value []byte) error {
	reader := wire.NewReader(value)
	switch {
	case string(key) == headerKey:
		if err := version.CheckFormat("the tenant checkpoint", reader.ReadUint8(), formatVersion); err != nil {
			return err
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
			m.checksum += hashTenant(tenant)
		}
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		return errcode.Errorf(errcode.Corruption, "tenant checkpoint entry is malformed: %s", statemachine.DescribeKey(key))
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
