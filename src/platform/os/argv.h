#pragma once

#include <string>
#include <vector>

namespace quorra::inline platform {

// A command or an environment as exec and posix_spawn take it. Valid for as long as `strings` is.
inline std::vector<char*> argv_of(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace quorra::inline platform
