package statemachine

// KeyStore is a machine's part of the stored checkpoint. It lets the machine drop large values from memory.
type KeyStore interface {
	// ReadValue returns the value of key in the latest checkpoint, or nil. It reads the disk, so only Reply.Complete and
	// the functions passed to DeferWrite may call it.
	ReadValue(key []byte) ([]byte, error)
	// DeferWrite is ChangeWriter.SetKey for a large value, and is valid only during WriteChanges. The host calls
	// buildValue before it stores the checkpoint and onStored afterwards, both without the machine's lock.
	DeferWrite(key []byte, buildValue BuildValueFunc, onStored func())
	// RequestCheckpoint starts the next checkpoint early. It does not block.
	RequestCheckpoint()
}

// BuildValueFunc returns the new value of a key. readStored returns its value in the latest checkpoint. If that is
// damaged, the host calls again with the checkpoint of another replica, so the function must verify what it reads.
type BuildValueFunc func(readStored func() ([]byte, error)) ([]byte, error)

// KeyStoreUser is a Machine that uses a KeyStore.
type KeyStoreUser interface {
	// SetKeyStore precedes every other call. A host without a disk does not call it.
	SetKeyStore(store KeyStore)
}
