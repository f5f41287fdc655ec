quorra_module(estimator quorra_base fmt::fmt PkgConfig::highway)
