quorra_module(quorra_study)
