#include "cluster/roster/replicated_map.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <mutex>
#include <ranges>
#include <set>
#include <utility>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/spare.h"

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

std::string contents_of(const MapItem& item) {
  return study::sealed(item.key, fmt::format("{}\n{}", item.version, item.text));
}

// Nothing if it is damaged.
std::optional<MapItem> item_in(const std::string& key, const std::string& contents) {
  const std::string text = study::unsealed(key, contents).value_or("");
  MapItem item{.key = key};
  const char* end = text.data() + text.size();
  const char* rest = std::from_chars(text.data(), end, item.version).ptr;
  if (rest == text.data() || rest == end) return std::nullopt;
  item.text.assign(rest + 1, end);
  return item;
}

void check_key(const std::string& key) {
  if (key.empty() || key[0] == '.' || key.find('/') != std::string::npos)
    throw CorruptData("an item's key is not a file name");
}

// Once in each process, which may read the folder many times.
void name_damage(const std::filesystem::path& file) {
  static std::mutex mutex;
  static std::set<std::filesystem::path> named;
  const std::lock_guard lock(mutex);
  if (!named.insert(file).second) return;
  fmt::print(stderr,
             "warning: {} is damaged and has no sound spare, so it is passed over.\n  Put it back "
             "from a backup.\n",
             file.string());
}

}  // namespace

ReplicatedMap::ReplicatedMap(std::filesystem::path folder, std::filesystem::path spares,
                             std::function<bool()> may_store)
    : folder_(std::move(folder)), spares_(std::move(spares)), may_store_(std::move(may_store)) {
  read();
  read_spares();
}

// Of the files that are missing. One that goes later is remembered.
void ReplicatedMap::read_spares() {
  for (const auto& [key, contents] : try_read_folder(spares_)) {
    if (items_.contains(key)) continue;
    if (const std::optional<MapItem> item = item_in(key, contents)) remember(*item);
  }
}

std::map<std::string, std::string> ReplicatedMap::read_files() const {
  return read_folder(folder_, [this](const std::string& key) {
    return item_in(key, try_read_file(spares_ / key).value_or("")).has_value();
  });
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
  const auto written = std::filesystem::last_write_time(reach(folder_), ignored);
  const bool disturbed = std::exchange(folder_written_, written) != written;
  if (disturbed) last_disturbed_ = now;
  const bool in_doubt = last_read_ <= last_disturbed_ + kTimestampResolution;
  const auto items = std::ssize(items_);
  const std::chrono::milliseconds rest =
      in_doubt ? kUnreadInDoubtPerHundredItems * (items / 100)
               : std::max<std::chrono::milliseconds>(kLongestUnread, kUnreadPerItem * items);
  if (!disturbed && !unreadable_ && now < last_read_ + rest) return;
  last_read_ = now;
  for (const auto& [key, contents] : read_files()) take_in(key, contents);
}

void ReplicatedMap::refresh(const std::string& key) {
  if (const auto contents = try_read_file(folder_ / key)) take_in(key, *contents);
}

void ReplicatedMap::take_in(const std::string& key, const std::string& contents) {
  std::optional<MapItem> item = item_in(key, contents);
  if (!item) item = item_in(key, try_read_file(spares_ / key).value_or(""));
  if (item && is_news(*item)) remember(*item);
  if (!items_.contains(key)) name_damage(folder_ / key);
}

void ReplicatedMap::mend(bool renew) try {
  if (!may_store_()) return;
  std::map<std::string, std::string> files = read_files(), spares = try_read_folder(spares_);
  for (const auto& [key, known] : items_) {
    const std::optional<MapItem> stored = item_in(key, files[key]);
    if (!stored) {
      write(known);
      fmt::print(stderr, "warning: {} was lost or damaged, and has been written again.\n",
                 (folder_ / key).string());
    } else if (renew ? spares[key] != files[key] : !item_in(key, spares[key])) {
      replace_file(spares_ / key, contents_of(*stored));
    }
  }
} catch (const FileError&) {
  // A study must be able to start on a full disk.
}

std::vector<MapItem> ReplicatedMap::list() const {
  const auto items = std::views::values(items_);
  return {items.begin(), items.end()};
}

uint64_t ReplicatedMap::version_of(const std::string& key) const {
  return items_.contains(key) ? items_.at(key).version : 0;
}

void ReplicatedMap::post(const std::string& key, const std::string& text, uint64_t least_version) {
  refresh();
  const auto known = items_.find(key);
  if (known == items_.end() || known->second.text != text) post_anew(key, text, least_version);
}

void ReplicatedMap::post_anew(const std::string& key, const std::string& text,
                              uint64_t least_version) {
  refresh();
  store({key, std::max({microseconds_now(), least_version, version_of(key) + 1}), text});
}

void ReplicatedMap::post_successor(const std::string& key, const std::string& text) {
  refresh();
  store({key, version_of(key) + 1, text});
}

void ReplicatedMap::merge(const std::vector<MapItem>& items) {
  refresh();
  for (const MapItem& item : items) {
    check_key(item.key);
    if (is_news(item)) store(item);
  }
}

void ReplicatedMap::hear(const std::vector<MapItem>& items) {
  refresh();
  for (const MapItem& item : items) {
    check_key(item.key);
    if (!is_news(item)) continue;
    remember(item);
    only_heard_.push_back(item.key);
  }
  if (only_heard_.empty() || !may_store_()) return;
  for (const std::string& key : std::exchange(only_heard_, {})) {
    try {
      write(items_.at(key));
    } catch (const FileError&) {
      only_heard_.push_back(key);
    }
  }
}

bool ReplicatedMap::is_only_heard(const std::string& key) const {
  return std::ranges::count(only_heard_, key) > 0;
}

bool ReplicatedMap::is_news(const MapItem& item) const {
  const auto known = items_.find(item.key);
  return known == items_.end() ||
         std::tie(item.version, item.text) > std::tie(known->second.version, known->second.text);
}

void ReplicatedMap::remember(const MapItem& item) {
  items_[item.key] = item;
  std::erase(only_heard_, item.key);
  ++changes_;
}

void ReplicatedMap::store(const MapItem& item) {
  if (may_store_()) write(item);
  remember(item);
}

void ReplicatedMap::write(const MapItem& item) const {
  const std::string contents = contents_of(item);
  // Nodes that restart on a full disk must still find each other. Whoever sees half of the new
  // contents reads the spare, which is why that is written second.
  const auto overwrite = [&](const std::filesystem::path& folder, const FileError& error) {
    return lacks_room(error.code()) && contents.size() <= kDiskBlock &&
           overwrite_file(folder / item.key, contents);
  };
  try {
    replace_file(folder_ / item.key, contents);
  } catch (const FileError& error) {
    if (!overwrite(folder_, error)) throw;
  }
  try {
    replace_file(spares_ / item.key, contents);
  } catch (const FileError& error) {
    overwrite(spares_, error);  // if not, the item is stored all the same, until the next start
  }
}

}  // namespace quorra::cluster
