#pragma once

#include <filesystem>
#include <vector>

#include "platform/env/loop.h"

namespace quorra::inline platform {

// Says when some folders are worth a closer look, for one system call each: when a name has come or
// gone in one, or another folder has its path. Since times are coarse, and a network file system
// may give old ones, it also says so every few seconds.
class Tripwire {
 public:
  explicit Tripwire(std::vector<std::filesystem::path> folders) : folders_(std::move(folders)) {}

  // Since the last call.
  bool is_tripped();

 private:
  const std::vector<std::filesystem::path> folders_;
  std::vector<int64_t> seen_;
  Time changed_at_, tripped_at_;
};

}  // namespace quorra::inline platform
