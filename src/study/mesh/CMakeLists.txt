find_package(pugixml REQUIRED)
find_package(ZLIB REQUIRED)
quorra_module(quorra_platform_os quorra_study pugixml::pugixml ZLIB::ZLIB)
