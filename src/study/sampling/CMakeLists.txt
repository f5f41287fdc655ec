quorra_module(quorra_platform_base fmt::fmt Boost::headers)
