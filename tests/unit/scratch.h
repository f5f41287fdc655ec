#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace quorra {

struct ScratchDirectory {
  ScratchDirectory() {
    std::string pattern = testing::TempDir() + "quorra-XXXXXX";
    path = mkdtemp(pattern.data());
  }
  ~ScratchDirectory() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
};

}  // namespace quorra
