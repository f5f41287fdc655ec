quorra_module(study quorra_estimator)
