quorra_module(quorra_estimator quorra_platform_base fmt::fmt Boost::headers)
