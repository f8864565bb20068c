package tenant

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// MinRandomIncarnation exceeds every version. The incarnations from it on derive from a random seed, so neither a
// rollback nor a restore repeats one.
const MinRandomIncarnation = 1 << 62

// DeriveIncarnation takes a UUID with a random or hashed content. It combines both halves, which each have constant bits.
func DeriveIncarnation(seed [16]byte) uint64 {
	return MinRandomIncarnation + (binary.BigEndian.Uint64(seed[:])^binary.LittleEndian.Uint64(seed[8:]))%MinRandomIncarnation
}

// assignIncarnation precedes the recordChange that adds created.
func (m *machine) assignIncarnation(created *Tenant, seed [16]byte) {
	created.Incarnation, created.CreationVersion = m.version+1, 0
	if seed != [16]byte{} {
		created.Incarnation, created.CreationVersion = DeriveIncarnation(seed), m.version+1
	}
}

// A rollback lowers machine.version, which also gives the deletion epochs, and below version.StateValidation the incarnations.
// So each restart of a majority raises it to RestartTerm * versionsPerTerm. That term is at least the Unix time in
// milliseconds, and no shard applies versionsPerTerm commands in one.
const versionsPerTerm = 1 << 16

// getPendingVersion returns the argument of the commandSkipVersions that is due, or 0. DefaultIncarnation precedes it.
func (m *machine) getPendingVersion(log statemachine.LogStatus) uint64 {
	minVersion := log.RestartTerm * versionsPerTerm
	if m.version == 0 || m.version >= minVersion {
		return 0
	}
	return minVersion
}

// mayReissueIncarnation reports whether command must wait for commandSkipVersions.
func (m *machine) mayReissueIncarnation(command *statemachine.Command, name string, log statemachine.LogStatus) bool {
	issuesIncarnation := command.Kind == commandCreate && name != DefaultName || command.Kind == commandStartRestore
	return issuesIncarnation && m.getPendingVersion(log) != 0
}

func (m *machine) skipVersions(command *statemachine.Command) ([]byte, error) {
	var arguments request
	if err := wire.Unmarshal(command.Body, &arguments); err != nil || arguments.Version <= m.version {
		return nil, err
	}
	m.version, m.recentChanges = arguments.Version, nil
	m.recordChange(DefaultName, nil, nil)
	return nil, nil
}

// RaiseVersion returns once the machine's version is at least minVersion.
func (c *Client) RaiseVersion(ctx context.Context, minVersion uint64) error {
	for minVersion > DefaultIncarnation {
		current, err := ReadVersion(ctx, c.config.Client)
		if err != nil || current >= minVersion {
			return err
		}
		if _, err := c.proposeCommand(ctx, commandSkipVersions, request{Version: minVersion}); err != nil {
			return err
		}
	}
	return nil
}

// IncarnationSet has the incarnations that are live, being deleted, recycled or being restored at Version.
type IncarnationSet struct {
	Version uint64          `cbor:"1,keyasint"`
	IsKnown map[uint64]bool `cbor:"2,keyasint"`
	// RecycledNames has the names of the known incarnations with a BinEntry.
	RecycledNames map[uint64]string `cbor:"3,keyasint"`
}

// IsDeleted reports whether incarnation is recycled or unowned. It then never becomes live.
func (s *IncarnationSet) IsDeleted(incarnation uint64) bool {
	_, isRecycled := s.RecycledNames[incarnation]
	return isRecycled || s.IsUnowned(incarnation)
}

// IsUnowned reports whether no tenant has incarnation, and no later creation or restore can get it.
func (s *IncarnationSet) IsUnowned(incarnation uint64) bool {
	return (incarnation <= s.Version || incarnation >= MinRandomIncarnation) && !s.IsKnown[incarnation]
}

func (m *machine) readIncarnations(query *statemachine.Query) (statemachine.Reply, error) {
	if pendingVersion := m.getPendingVersion(query.Log); pendingVersion != 0 {
		return statemachine.Reply{}, errcode.Errorf(errcode.Unavailable, "tenant version=%d is below pending_version=%d", m.version, pendingVersion)
	}
	if m.mayHaveRevokedKeys(query.Log) { // commandApplyRevocations may move live tenants to the recycle bin.
		return statemachine.Reply{}, errcode.Errorf(errcode.Unavailable, "%v", errUncheckedKeys)
	}
	isKnown := make(map[uint64]bool, m.live.Len())
	incarnations := &IncarnationSet{Version: m.version, IsKnown: isKnown, RecycledNames: map[uint64]string{}}
	for _, live := range m.live.Values() {
		isKnown[live.Incarnation] = true
	}
	for _, deleted := range m.deleting {
		isKnown[deleted.Incarnation] = true
	}
	for incarnation, recycled := range m.bin {
		isKnown[incarnation], incarnations.RecycledNames[incarnation] = true, recycled.Tenant.Name
		if recycled.Successor != nil {
			isKnown[recycled.Successor.Incarnation] = true
		}
	}
	return createReply(incarnations, len(isKnown)), nil
}

// ReadIncarnations is a linearizable read. It fails while commandSkipVersions or commandApplyRevocations is due.
func (c *Client) ReadIncarnations(ctx context.Context) (incarnations IncarnationSet, _ error) {
	body, err := c.config.Client.ReadBulk(ctx, getAddress(readIncarnations), wire.Marshal(request{}))
	if err == nil {
		err = wire.Unmarshal(body, &incarnations)
	}
	return incarnations, err
}

// RecycleLostTenant lists an unowned incarnation in the recycle bin, without keys or quota. Its catalog must have
// recycled all its databases. A tenant with the same name is unaffected.
func (c *Client) RecycleLostTenant(ctx context.Context, lost *Tenant) error {
	arguments := request{Name: lost.Name, DeletedIncarnation: lost.Incarnation, DeletedAt: time.Now().Unix()}
	_, err := c.proposeCommand(ctx, commandRecycleLostTenant, arguments)
	return err
}

// AbortRestores cancels every unfinished restore, whose earlier steps an accepted loss may have undone.
func (c *Client) AbortRestores(ctx context.Context) error {
	_, err := c.proposeCommand(ctx, commandAbortRestores, request{})
	return err
}

// CheckBinJob is a linearizable read. It returns errcode.Fenced if AbortRestores has canceled job.
func CheckBinJob(ctx context.Context, client statemachine.Client, job *BinEntry) error {
	current, err := findBinEntry(ctx, client, job.Tenant.Incarnation)
	if err != nil {
		return err
	}
	return current.checkSeed(job.Seed)
}

// findBinEntry is a linearizable read. It returns nil after the entry's purge.
func findBinEntry(ctx context.Context, client statemachine.Client, incarnation uint64) (*BinEntry, error) {
	return readMessage[*BinEntry](ctx, client.Read, readBinEntry, request{DeletedIncarnation: incarnation})
}

// PurgeIncarnation is PurgeTenant for the BinEntry of incarnation.
func (c *Client) PurgeIncarnation(ctx context.Context, incarnation uint64) error {
	return c.PurgeTenant(ctx, formatBinID(incarnation))
}

func (m *machine) recycleLostTenant(command *statemachine.Command) ([]byte, error) {
	var arguments request
	if err := wire.Unmarshal(command.Body, &arguments); err != nil || m.bin[arguments.DeletedIncarnation] != nil {
		return nil, err
	}
	m.recordChange(arguments.Name, nil, nil) // BinEntry.Version must be unique, because it orders the listing.
	lost := &Tenant{Name: arguments.Name, Incarnation: arguments.DeletedIncarnation}
	if slices.ContainsFunc(m.listAllTenants(), func(other *Tenant) bool { return other.LineageID == lost.Incarnation }) {
		lost.LineageID = m.version // A catalog has lost the undelete of this incarnation. No tenant has that version as its own.
	}
	m.storeBinEntry(BinEntry{Tenant: lost, Version: m.version, DeletedAt: arguments.DeletedAt, DeleteTime: command.Time})
	return nil, nil
}
