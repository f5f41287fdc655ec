#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::cluster {

struct MapItem {
  std::string key;
  uint64_t version = 0;
  std::string text;
  QUORRA_FIELDS(key, version, text)
};

// A map from keys to texts, stored as one file for each key, in which the highest version of an
// item wins. So any number of processes may use one folder without a lock, and hosts that do not
// share it can merge their maps. Keys are never removed. It only tells processes what to run and
// where to find each other, so a stale item can never make an answer wrong. Not thread-safe.
//
// Each file has a checksum, and a copy in a second folder, which is read if the first is missing or
// damaged. An item of which neither is sound is left out, so that damage never reaches another
// host.
class ReplicatedMap {
 public:
  // Changes are only remembered, and not written to the folder, while `may_store` says no.
  // Throws FileError unless it can read the whole folder.
  ReplicatedMap(
      std::filesystem::path folder, std::filesystem::path spares,
      std::function<bool()> may_store = [] { return true; });

  // Reads what other processes have written. Cheap if there is nothing. If some of that cannot be
  // read, none is taken in, and the next call tries again.
  void refresh();
  // The same for one item, at the cost of reading one file.
  void refresh(const std::string& key);
  const std::map<std::string, MapItem>& items() const { return items_; }
  std::vector<MapItem> list() const;
  uint64_t version_of(const std::string& key) const;  // 0 if there is no such item
  // Grows whenever items() changes.
  uint64_t changes() const { return changes_; }

  // Does nothing if that is the text already. Throws UserError.
  void post(const std::string& key, const std::string& text, uint64_t least_version = 0);
  // Gives it a new version even so, for an order that must win over any that we have not heard of.
  void post_anew(const std::string& key, const std::string& text, uint64_t least_version = 0);
  // Gives it the very next version, so that it loses to any later one that we have not heard of.
  void post_successor(const std::string& key, const std::string& text);
  // Stores those that are news, in order. Throws UserError, and CorruptData for an impossible key.
  void merge(const std::vector<MapItem>& items);
  // The same for items that another host has. One that cannot be written is remembered, and the
  // next call tries again: a host whose disk is full must still hear that it is to stop, or is
  // drained.
  void hear(const std::vector<MapItem>& items);
  bool is_only_heard(const std::string& key) const;
  // Writes again each file that is missing or damaged, and names it on standard error. With
  // `renew`, which is for when no other process uses the folder, it brings every spare up to date
  // as well.
  void mend(bool renew);
  // Whether a merge would take it in.
  bool is_news(const MapItem& item) const;

 private:
  std::map<std::string, std::string> read_files() const;
  void read();
  void read_spares();
  void take_in(const std::string& key, const std::string& contents);
  void write(const MapItem& item) const;
  void remember(const MapItem& item);
  void store(const MapItem& item);

  std::filesystem::path folder_;
  std::filesystem::path spares_;
  std::function<bool()> may_store_;
  std::map<std::string, MapItem> items_;
  std::vector<std::string> only_heard_;  // the keys that hear() has yet to write
  uint64_t changes_ = 0;
  bool unreadable_ = false;  // at the last try
  std::filesystem::file_time_type folder_written_;
  std::chrono::steady_clock::time_point last_read_;
  std::chrono::steady_clock::time_point last_disturbed_;
};

}  // namespace quorra::cluster
