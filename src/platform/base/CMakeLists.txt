quorra_module(fmt::fmt PkgConfig::xxhash Threads::Threads)
