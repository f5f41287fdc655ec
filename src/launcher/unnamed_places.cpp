#include "launcher/unnamed_places.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kLeastBytesOfAnEntry = 16 << 10;

uintmax_t cost_of(const fs::path& path) {
  std::error_code no_file;
  const uintmax_t size = fs::file_size(path, no_file);
  return std::max(no_file ? 0 : size, kLeastBytesOfAnEntry);
}

}  // namespace

void UnnamedPlaces::give_up_dead_ends() {
  if (!std::exchange(are_dead_ends_, false)) return;
  spdlog::info(
      "which places the runs use cannot be told, so they share large ones that nothing names");
}

bool UnnamedPlaces::has_room_for(const fs::path& original) {
  if (const auto known = fits_.find(original); known != fits_.end()) return known->second;
  uintmax_t bytes = cost_of(reach(original));
  std::error_code error;
  for (fs::recursive_directory_iterator
           entry(reach(original), fs::directory_options::skip_permission_denied, error),
       end;
       entry != end && bytes <= room_; entry.increment(error))
    bytes += cost_of(*entry);
  const bool fits = bytes <= room_;
  if (fits) room_ -= bytes;
  return fits_[original] = fits;
}

}  // namespace quorra::launcher
