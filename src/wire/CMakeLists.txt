quorra_module(wire quorra_ledger quorra_env)
