#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <functional>
#include <memory>
#include <string>

#include "platform/base/bytes.h"
#include "platform/os/os_loop.h"

namespace quorra::inline platform::http {

// A TCP connection, with or without TLS. No callback runs after it has been destroyed.
class Socket {
 public:
  // Gets the number of bytes moved, which is 0 only if the connection has ended.
  using Moved = std::function<void(size_t)>;
  using Opened = std::function<void(bool)>;

  // `tls` must outlive it.
  Socket(asio::ip::tcp::socket tcp, asio::ssl::context& tls);
  ~Socket();

  // Call one of these first. With `or_plain`, the caller's first bytes say whether it speaks TLS.
  void accept(bool or_plain, Opened opened);
  // Always speaks TLS, whatever the URL says.
  void connect(const std::string& url, Opened opened);
  bool encrypted() const;

  // `received` gets bytes that last until the next read; none if the connection has ended.
  void read(size_t most, std::function<void(ByteView)> received);
  // Writes some of `bytes`, which `owner` keeps alive.
  void write(ByteView bytes, std::shared_ptr<const void> owner, Moved moved);
  // Tells the peer that nothing more will be written.
  void finish();

 private:
  struct Streams;
  void set_options();
  void handshake(bool as_server, Opened opened);

  asio::ssl::context& tls_;
  // Shared with unfinished operations, which refer to it.
  std::shared_ptr<Streams> streams_;
};

}  // namespace quorra::inline platform::http
