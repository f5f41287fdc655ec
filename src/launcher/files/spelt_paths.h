// The absolute paths in a script's text. Every run has the same file there.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

namespace quorra::launcher {

// Those that it may read. A path that it only writes to, or a log that it adds to and never
// replaces, is left out.
std::set<std::filesystem::path> paths_read_by(const std::string& script);

// The scripts and programs that it names by a variable, as in $MODEL/bin/solve, where that variable
// is in `environment` or in this process's.
std::set<std::filesystem::path> code_named_by_variables(
    const std::string& script, const std::map<std::string, std::string>& environment);

}  // namespace quorra::launcher
