quorra_module(ledger quorra_study)
