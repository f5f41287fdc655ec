#include "cluster/roster/replicated_map.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <ranges>
#include <utility>

#include "platform/os/files.h"

namespace quorra::cluster {
namespace {

using namespace std::chrono_literals;

// A folder's timestamp can miss a second change within its resolution, or lag on a network disk.
constexpr auto kTimestampResolution = 1100ms;
constexpr auto kLongestUnread = 5s;
// Or each host's reading would grow with the number of hosts, perhaps all from one file server.
constexpr auto kUnreadPerItem = 25ms;
constexpr auto kUnreadInDoubtPerHundredItems = 100ms;

uint64_t microseconds_now() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

}  // namespace

ReplicatedMap::ReplicatedMap(std::filesystem::path folder, std::function<bool()> may_store)
    : folder_(std::move(folder)), may_store_(std::move(may_store)) {
  read();
}

void ReplicatedMap::refresh() {
  try {
    read();
    unreadable_ = false;
  } catch (const FileError& error) {
    if (!std::exchange(unreadable_, true)) spdlog::warn(error.what());
  }
}

void ReplicatedMap::read() {
  const auto now = std::chrono::steady_clock::now();
  std::error_code ignored;
  const auto written = std::filesystem::last_write_time(folder_, ignored);
  const bool disturbed = std::exchange(folder_written_, written) != written;
  if (disturbed) last_disturbed_ = now;
  const bool in_doubt = last_read_ <= last_disturbed_ + kTimestampResolution;
  const auto items = std::ssize(items_);
  const std::chrono::milliseconds rest =
      in_doubt ? kUnreadInDoubtPerHundredItems * (items / 100)
               : std::max<std::chrono::milliseconds>(kLongestUnread, kUnreadPerItem * items);
  if (!disturbed && !unreadable_ && now < last_read_ + rest) return;
  last_read_ = now;
  for (const auto& [key, contents] : read_folder(folder_)) take_in(key, contents);
}

void ReplicatedMap::refresh(const std::string& key) {
  if (const auto contents = try_read_file(folder_ / key)) take_in(key, *contents);
}

void ReplicatedMap::take_in(const std::string& key, const std::string& contents) {
  MapItem item{.key = key};
  const char* end = contents.data() + contents.size();
  const char* rest = std::from_chars(contents.data(), end, item.version).ptr;
  if (rest == contents.data() || rest == end) return;
  item.text.assign(rest + 1, end);
  if (is_news(item)) remember(item);
}

std::vector<MapItem> ReplicatedMap::list() const {
  const auto items = std::views::values(items_);
  return {items.begin(), items.end()};
}

void ReplicatedMap::post(const std::string& key, const std::string& text) {
  refresh();
  const auto known = items_.find(key);
  if (known == items_.end() || known->second.text != text) post_anew(key, text);
}

void ReplicatedMap::post_anew(const std::string& key, const std::string& text) {
  refresh();
  uint64_t version = microseconds_now();
  if (const auto known = items_.find(key); known != items_.end())
    version = std::max(version, known->second.version + 1);
  store({key, version, text});
}

void ReplicatedMap::merge(const std::vector<MapItem>& items) {
  refresh();
  for (const MapItem& item : items) {
    if (item.key.empty() || item.key[0] == '.' || item.key.find('/') != std::string::npos) {
      throw CorruptData("an item's key is not a file name");
    }
    if (is_news(item)) store(item);
  }
}

bool ReplicatedMap::is_news(const MapItem& item) const {
  const auto known = items_.find(item.key);
  return known == items_.end() ||
         std::tie(item.version, item.text) > std::tie(known->second.version, known->second.text);
}

void ReplicatedMap::remember(const MapItem& item) {
  items_[item.key] = item;
  ++changes_;
}

void ReplicatedMap::store(const MapItem& item) {
  if (may_store_())
    replace_file(folder_ / item.key, fmt::format("{}\n{}", item.version, item.text));
  remember(item);
}

}  // namespace quorra::cluster
