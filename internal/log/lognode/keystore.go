package lognode

import "github.com/nerola/logvec/internal/statemachine"

// serviceKeyStore is the part of a replica's checkpoint that belongs to one service.
type serviceKeyStore struct {
	statemachine.KeyStore
	service statemachine.ServiceID
}

func (s serviceKeyStore) ReadValue(key []byte) ([]byte, error) {
	return s.KeyStore.ReadValue(append([]byte{byte(s.service)}, key...))
}

func (s serviceKeyStore) DeferWrite(key []byte, buildValue statemachine.BuildValueFunc, onStored func()) {
	s.KeyStore.DeferWrite(append([]byte{byte(s.service)}, key...), buildValue, onStored)
}
