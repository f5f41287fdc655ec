#include "api/service/bookmark.h"

#include <fmt/core.h>

#include <charconv>

namespace quorra::api {
namespace {

constexpr size_t kDigits = 16;

uint64_t index_in(const std::string& bookmark) {
  if (bookmark.size() != 2 * kDigits ||
      bookmark.find_first_not_of("0123456789abcdef") != bookmark.npos) {
    throw http::Error(400, "'bookmark' must be as an earlier answer gave it.");
  }
  uint64_t index = 0;
  std::from_chars(bookmark.data(), bookmark.data() + kDigits, index, 16);
  return index;
}

}  // namespace

std::string bookmark_of(const protocol::Head& head) {
  return fmt::format("{:016x}{:016x}", head.index, head.hash);
}

void check_not_behind(const Call& call, const coordinator::Coordinator& leader) {
  bool behind = !leader.published_head(call.number(kStandbysParameter, UINT64_MAX).value_or(0));
  if (const std::optional<std::string> bookmark = call.text(kBookmarkParameter)) {
    const std::optional<protocol::Head> head = leader.published_head(index_in(*bookmark));
    behind |= !head || bookmark_of(*head) != *bookmark;
  }
  if (!behind) return;
  throw http::Error(503,
                    "this leader is behind what has already been shown. If that lasts, the study's "
                    "disks have been rolled back, and runs are missing. Bring the newer ones back; "
                    "or stop the study, and accept the older with `quorra restore`.");
}

}  // namespace quorra::api
