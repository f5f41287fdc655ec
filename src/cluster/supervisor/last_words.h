// Why a process has ended, for one that could not put that in the roster itself.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace quorra::cluster {

// Where the next process's output will begin in its log.
uintmax_t end_of_log(const std::filesystem::path& log);

// The first few kilobytes of the log from that point on, less the lines of Quorra's own that tell
// of no error. Empty if it cannot be read.
std::string complaints_in(const std::filesystem::path& log, uintmax_t from);

// If `problem` tells of too little memory, this process's limits on memory are named after it.
std::string with_limits(std::string problem);

// One line: how the process ended, such as "etcd has exited", and the gist of its complaints,
// with_limits().
std::string explain_ending(const std::string& ending, const std::string& complaints);

}  // namespace quorra::cluster
