quorra_module(base fmt::fmt PkgConfig::xxhash Threads::Threads)
