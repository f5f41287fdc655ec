// The file in a rank's folder that says whose it is, and how far it has got.
#pragma once

#include <compare>
#include <filesystem>
#include <optional>

#include "study/directory/origin.h"

namespace quorra::study {

constexpr char kStampName[] = "stamp";

struct Stamp {
  // The count leaps to a later multiple of this when the rank starts in another folder than
  // before, be it empty or a copy. Those that it has left are then known for that.
  static constexpr uint64_t kStartsPerFolder = 1 << 20;

  static uint64_t folder_of(uint64_t starts) { return starts / kStartsPerFolder; }

  DataOwner owner;
  uint64_t starts = 0;
  bool stopped = false;  // so that the count is of all that the folder holds
  Folder file;           // the stamp's own numbers, which a copy of it does not have
};

// Nothing if it is missing or damaged. A bad sector is damage too. Throws FileError.
std::optional<Stamp> stamp_in(const std::filesystem::path& folder);

// Whether a folder with that many `starts` is of an earlier stop than a directory that knows of
// `known`, of the same, or of a later one. The count of the stop itself may not have reached a
// directory on another host.
constexpr std::strong_ordering compare_stops(uint64_t starts, bool stopped, uint64_t known) {
  return (stopped && starts == known + 1 ? known : starts) <=> known;
}

}  // namespace quorra::study
