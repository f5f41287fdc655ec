find_package(Boost REQUIRED)
quorra_module(design quorra_base fmt::fmt Boost::headers)
