#pragma once

#include "client/transport/retention.h"
#include "platform/env/loop.h"

namespace quorra::client {

// Moves the oldest of a sender's slabs to a file, off the loop's thread, so that a run which is too
// large for its memory can still be sent again. If a write fails, the rest stay in memory.
class Spiller {
 public:
  struct Options {
    std::shared_ptr<File> file;  // without one, the first write fails, because of `no_file`
    std::string no_file = {};
    uint64_t above = 0;  // it writes while more is in memory; here, bytes include kRecordBytes
    uint64_t begins_above = 0;  // but not until more than this has been
    // Neither may destroy the spiller.
    std::function<void(size_t bytes)> on_freed = [](size_t) {};
    std::function<void(const std::string& why)> on_failed = [](const std::string&) {};
  };

  Spiller(Loop& loop, Retention& retention, Options options)
      : loop_(loop), retention_(retention), options_(std::move(options)) {}

  // Call when slabs have been added.
  void pump();

 private:
  Loop& loop_;
  Retention& retention_;
  const Options options_;
  bool has_begun_ = false, may_write_ = true;
  Lifetime lifetime_;
};

// Runs `work`, which may block on a disk, on another thread. `done` is given what it threw, if
// anything.
void offload_disk_work(Loop& loop, Task work,
                       std::function<void(const std::optional<std::string>& failure)> done);

}  // namespace quorra::client
