#include "cluster/roster/notice_board.h"

#include <fmt/format.h>

#include <charconv>
#include <utility>

#include "platform/os/files.h"

namespace quorra {
namespace {

using namespace std::chrono_literals;

// A folder's timestamp can miss a second change within its resolution, or lag on a network disk.
constexpr auto kTimestampResolution = 1100ms;
constexpr auto kLongestUnread = 5s;

uint64_t microseconds_now() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

}  // namespace

NoticeBoard::NoticeBoard(std::filesystem::path folder) : folder_(std::move(folder)) { refresh(); }

void NoticeBoard::refresh() {
  const auto now = std::chrono::steady_clock::now();
  std::error_code ignored;
  const auto written = std::filesystem::last_write_time(folder_, ignored);
  if (std::exchange(folder_written_, written) != written) last_disturbed_ = now;
  if (last_read_ > last_disturbed_ + kTimestampResolution && now < last_read_ + kLongestUnread) {
    return;
  }
  last_read_ = now;
  for (const auto& [key, contents] : read_folder(folder_)) {
    Notice notice{.key = key};
    const char* end = contents.data() + contents.size();
    const char* rest = std::from_chars(contents.data(), end, notice.version).ptr;
    if (rest == contents.data() || rest == end) continue;
    notice.text.assign(rest + 1, end);
    if (is_news(notice)) remember(notice);
  }
}

void NoticeBoard::post(const std::string& key, const std::string& text) {
  refresh();
  uint64_t version = microseconds_now();
  if (const auto known = notices_.find(key); known != notices_.end()) {
    if (known->second.text == text) return;
    version = std::max(version, known->second.version + 1);
  }
  store({key, version, text});
}

void NoticeBoard::merge(const std::vector<Notice>& notices) {
  refresh();
  for (const Notice& notice : notices) {
    if (notice.key.empty() || notice.key[0] == '.' || notice.key.find('/') != std::string::npos) {
      throw CorruptData("a notice's key is not a file name");
    }
    if (is_news(notice)) store(notice);
  }
}

bool NoticeBoard::is_news(const Notice& notice) const {
  const auto known = notices_.find(notice.key);
  return known == notices_.end() || std::tie(notice.version, notice.text) >
                                        std::tie(known->second.version, known->second.text);
}

void NoticeBoard::remember(const Notice& notice) {
  notices_[notice.key] = notice;
  ++changes_;
}

void NoticeBoard::store(const Notice& notice) {
  replace_file(folder_ / notice.key, fmt::format("{}\n{}", notice.version, notice.text));
  remember(notice);
}

}  // namespace quorra
