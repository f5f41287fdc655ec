#pragma once

#include <memory>
#include <optional>

#include "platform/os/socket.h"

namespace quorra::inline platform {

// A call that says nothing, and on which the listener hangs up when its turn comes. Calls are taken
// in order, so an earlier one that is unanswered even then is in no line: some proxy has swallowed
// it (journal/crowds.md).
class Scout {
 public:
  Scout(OsLoop& loop, const Socket::Dial& dial, const std::string& address);

  Time sent_at() const { return sent_at_; }
  std::optional<Time> served_at() const { return served_at_; }

 private:
  const Time sent_at_;
  std::optional<Time> served_at_;
  std::unique_ptr<Socket> socket_;
  std::shared_ptr<void> dialing_;
};

}  // namespace quorra::inline platform
