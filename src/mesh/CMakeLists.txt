find_package(pugixml REQUIRED)
find_package(ZLIB REQUIRED)
quorra_module(mesh quorra_directory pugixml::pugixml ZLIB::ZLIB)
