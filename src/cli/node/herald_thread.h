#pragma once

#include <thread>

#include "cli/node/node.h"

namespace quorra::cli {

// Runs the node's rank::Herald on a thread of its own, for as long as it lives. Make it on the
// thread that reads the files.
class HeraldThread {
 public:
  explicit HeraldThread(const Node& node);
  ~HeraldThread() { loop_.stop(); }

 private:
  OsLoop loop_;
  std::jthread thread_;
};

}  // namespace quorra::cli
