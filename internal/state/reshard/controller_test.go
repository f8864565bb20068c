package reshard
