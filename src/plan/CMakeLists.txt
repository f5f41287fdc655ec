quorra_module(plan quorra_study)
