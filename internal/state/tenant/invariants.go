package tenant

import "fmt"

// CheckLastChange implements statemachine.ChangeChecker. A name with two owners would give one tenant the other's data,
// or let an unfinished deletion remove that of a live tenant. Every name passes checkName before it becomes live or
// reserved, and only a live one enters deleting.
func (m *machine) CheckLastChange() error {
	if len(m.recentChanges) == 0 {
		return nil
	}
	return m.checkOwner(m.recentChanges[len(m.recentChanges)-1].name)
}

func (m *machine) checkOwner(name string) error {
	live, isLive := m.live.Get(name)
	if isLive && (live.Name != name || m.deleting[name] != nil) {
		return fmt.Errorf("the live incarnation=%d is stored under another name, or its name is being deleted", live.Incarnation)
	}
	return nil
}

// CheckInvariants implements statemachine.InvariantChecker.
func (m *machine) CheckInvariants() error {
	var checksum uint64
	isUsed, isLineageUsed := map[uint64]bool{}, map[uint64]bool{}
	for _, name := range m.live.Keys() {
		live, _ := m.live.Get(name)
		if err := m.checkOwner(name); err != nil {
			return err
		}
		if _, isReserved := m.reservedNames[name]; isReserved || m.bin[live.Incarnation] != nil {
			return fmt.Errorf("the live incarnation=%d is in the recycle bin, or its name is reserved for a restore", live.Incarnation)
		}
		if isUsed[live.Incarnation] || isLineageUsed[live.getLineageID()] {
			return fmt.Errorf("two live tenants have incarnation=%d or lineage_id=%d", live.Incarnation, live.getLineageID())
		}
		if uint64(live.getDeletionEpoch()) > m.version || len(live.Keys) > MaxKeyCount {
			return fmt.Errorf("incarnation=%d has deletion_epoch=%d and key_count=%d at version=%d", live.Incarnation, live.getDeletionEpoch(), len(live.Keys), m.version)
		}
		isUsed[live.Incarnation], isLineageUsed[live.getLineageID()], checksum = true, true, checksum+hashTenant(live)
	}
	if checksum != m.checksum {
		return fmt.Errorf("checksum=%#x, expected %#x", m.checksum, checksum)
	}
	return m.checkBin()
}

// checkBin requires that exactly the names of unfinished restores are reserved.
func (m *machine) checkBin() error {
	restoreCount := 0
	for incarnation, recycled := range m.bin {
		if recycled.Tenant.Incarnation != incarnation {
			return fmt.Errorf("the bin entry of incarnation=%d has incarnation=%d", incarnation, recycled.Tenant.Incarnation)
		}
		if recycled.Successor == nil || recycled.IsPurging {
			continue
		}
		restoreCount++
		if _, isReserved := m.reservedNames[recycled.Successor.Name]; !isReserved {
			return fmt.Errorf("the restore of incarnation=%d has not reserved its name", incarnation)
		}
	}
	if restoreCount != len(m.reservedNames) {
		return fmt.Errorf("reserved_name_count=%d, expected restore_count=%d", len(m.reservedNames), restoreCount)
	}
	return nil
}
