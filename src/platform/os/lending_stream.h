#pragma once

#include "platform/os/socket.h"

namespace quorra::inline platform {

// A socket whose large writes are not copied: the kernel is lent the pages themselves, and may read
// them at any later time, even after the socket has closed. So nothing may change them while it
// matters what the peer gets. Where the kernel will not borrow, writes are copied as usual.
//
// The writing thread must block SIGPIPE. It keeps one pipe, for all its streams.
class LendingStream final : public Stream {
 public:
  explicit LendingStream(Socket& socket) : socket_(socket) {}

  size_t read(std::span<const iovec> parts) override { return socket_.read(parts); }
  size_t write(std::span<const iovec> parts) override;

 private:
  size_t lend(iovec part, bool more);

  Socket& socket_;
};

}  // namespace quorra::inline platform
