package admission

import (
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// decodeAppend also refuses an append that Apply would refuse, so that a repetition or a conflict uses no log space.
// condition may be nil.
func (a *Admitter) decodeAppend(
	command *statemachine.Command, condition *shardproto.AppendCondition,
) (registry.Append, error) {
	inner, key, err := shardproto.SplitKeyedAppend(command)
	if err != nil {
		return registry.Append{}, err
	}
	decoded, err := a.registry.DecodeAppend(inner)
	if err == nil && key != nil {
		err = a.writeKeys.AdmitKey(decoded.Target, key)
	}
	if err == nil && condition != nil {
		err = a.writes.CheckCondition(decoded.Target, condition)
	}
	return decoded, err
}

func (a *Admitter) admitKeyRequest(
	command *statemachine.Command, log statemachine.LogStatus,
) (statemachine.Admission, error) {
	var request shardproto.KeyRequest
	if err := shardproto.DecodeRequest(command.Body, &request); err != nil {
		return statemachine.Admission{}, err
	}
	c, err := a.registry.RequireCollection(request.Reference)
	switch {
	case err != nil:
	case request.IsCancellation:
		err = a.writeKeys.AdmitCancellation(c, request.Key.Hash)
	default:
		err = a.writeKeys.AdmitKey(c, &request.Key)
	}
	if err != nil {
		return statemachine.Admission{}, err
	}
	if admission, err := a.checkLocks(c, command); admission.Retry || err != nil {
		return admission, err
	}
	return log.AdmitTenantWrite(request.Reference.Tenant, len(command.Body), statemachine.MaxDeleteDiskUsage), nil
}
