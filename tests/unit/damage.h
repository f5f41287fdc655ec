#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>

#include "platform/os/files.h"

namespace quorra {

// Calls `check` with the file deleted, emptied, halved, and with one bit changed in turn in every
// third byte. Leaves it as it was.
inline void for_each_damage(const std::filesystem::path& file, const std::function<void()>& check) {
  SCOPED_TRACE(file);
  const std::string sound = read_file(file).value();
  const auto mode = std::filesystem::status(file).permissions();
  const auto put = [&](const std::string& contents) {
    replace_hint(file, contents);
    std::filesystem::permissions(file, mode);
  };
  std::filesystem::remove(file);
  check();
  std::vector<std::string> damaged = {"", sound.substr(0, sound.size() / 2)};
  for (size_t at = 0; at < sound.size(); at += 3) damaged.emplace_back(sound)[at] ^= 1;
  for (const std::string& contents : damaged) {
    put(contents);
    check();
  }
  put(sound);
}

}  // namespace quorra
