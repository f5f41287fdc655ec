#include "platform/os/scout.h"

#include <sys/socket.h>

namespace quorra::inline platform {

Scout::Scout(OsLoop& loop, const Socket::Dial& dial, const std::string& address)
    : sent_at_(loop.now()) {
  dialing_ = dial(address, [this, &loop](auto socket, const auto& /*problem*/) {
    socket_ = std::move(socket);
    if (!socket_) return;
    socket_->end_writing();
    socket_->when_readable([this, &loop] {
      // An error may only mean that the kernel's queue had no room for it.
      if (char byte = 0; ::recv(socket_->number(), &byte, 1, 0) >= 0) served_at_ = loop.now();
    });
  });
}

}  // namespace quorra::inline platform
