#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

namespace quorra {

// A test with a folder of its own.
class ScratchTest : public ::testing::Test {
 protected:
  ScratchTest() { std::filesystem::create_directories(folder_); }
  ~ScratchTest() override { std::filesystem::remove_all(folder_); }

  const std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("quorra-launcher-" + std::to_string(::getpid()));
};

}  // namespace quorra
