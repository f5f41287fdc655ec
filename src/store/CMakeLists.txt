quorra_module(store quorra_ledger quorra_env)
