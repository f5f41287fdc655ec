#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "platform/env/disk.h"

namespace quorra::inline platform {

// Lets any number of one directory's files share a few descriptors. A file is closed when too many
// have been opened since, and is opened again when it is used. Only those that could not be opened
// again, or whose writes have yet to be synced, stay open beyond the bound. Thread-safe.
class FilePool : public std::enable_shared_from_this<FilePool> {
 public:
  // Throws like Disk::open().
  using Open = std::function<std::shared_ptr<File>(const std::string& name)>;

  FilePool(size_t most_open, Open open) : most_open_(most_open), open_(std::move(open)) {}

  // `file` has just been opened under this name.
  std::shared_ptr<File> add(const std::string& name, std::shared_ptr<File> file);
  // Call before the name is removed, or is given to another file. False if it is not in use.
  bool keep_open(const std::string& name);

 private:
  class Handle;

  // Returns a ticket, with which to let go of it.
  uint64_t hold(std::shared_ptr<File> file);
  void forget(const Handle& handle);

  const size_t most_open_;
  const Open open_;
  std::mutex mutex_;                                // taken after a handle's
  std::map<uint64_t, std::shared_ptr<File>> held_;  // by ticket, so the oldest is first
  uint64_t last_ticket_ = 0;
  std::multimap<std::string, std::weak_ptr<Handle>> handles_;
};

}  // namespace quorra::inline platform
