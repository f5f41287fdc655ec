#pragma once

#include <sys/uio.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "platform/base/bytes.h"
#include "platform/os/address.h"
#include "platform/os/os_loop.h"

namespace quorra::inline platform {

// Bytes in order. No call blocks, and any may throw NetworkError.
class Stream {
 public:
  virtual ~Stream() = default;
  // Both return how many bytes they took, which is less than was offered only if they would block.
  virtual size_t read(std::span<const iovec> parts) = 0;
  virtual size_t write(std::span<const iovec> parts) = 0;
  // Pushes out what write() took but could not yet send. True if nothing is left.
  virtual bool flush() { return true; }

  size_t read_into(MutableBytes bytes);
  size_t write_from(ByteView bytes);
  // For the few bytes with which a connection opens, for which there is always room.
  void write_at_once(ByteView bytes);
};

// A connected TCP socket, with TCP_NODELAY and keepalive. It never raises SIGPIPE.
class Socket final : public Stream {
 public:
  // Gets a socket, or else null and the reason.
  using Dialed = std::function<void(std::unique_ptr<Socket>, const std::string& problem)>;
  // What dial() does, by any way.
  using Dial = std::function<std::shared_ptr<void>(const std::string& address, Dialed done)>;

  // Tries each of the address's endpoints in turn. Dropping the handle cancels it.
  [[nodiscard]] static std::shared_ptr<void> dial(OsLoop& loop, const std::string& address,
                                                  Dialed done);
  Socket(OsLoop& loop, Descriptor socket);
  ~Socket() override { loop_sockets_.erase(number_); }

  size_t read(std::span<const iovec> parts) override;
  size_t write(std::span<const iovec> parts) override;

  // Reads bytes, but leaves them to be read again or skipped. Nothing if the peer has ended its
  // side.
  std::optional<size_t> peek(MutableBytes room);
  void skip(size_t bytes);
  // The peer then reads an end, and can still write.
  void end_writing();
  // The peer will then see an error, and not an end.
  void reset_on_closing();
  // write() takes no more while about so many bytes have yet to be sent.
  void limit_unsent(size_t bytes);

  // Each calls `ready` once, unless the socket is destroyed first. An error counts as ready.
  void when_readable(Task ready) { wait(Waitable::wait_read, std::move(ready)); }
  void when_writable(Task ready) { wait(Waitable::wait_write, std::move(ready)); }

  // The connection fails if what was written goes unacknowledged for this long. At first, a minute.
  void set_patience(Duration patience);
  // Likewise, and it also fails if it is idle and the peer's machine stops holding it for so long.
  void probe_within(Duration patience);
  // Makes the socket readable only once so many bytes have arrived.
  void set_low_water(size_t bytes);
  size_t unread_bytes() const;
  // True even if some of what it sent is still unread.
  bool peer_has_closed() const;
  int number() const { return number_; }

 private:
  using Waitable = asio::posix::stream_descriptor;
  void wait(Waitable::wait_type type, Task ready);

  std::set<int>& loop_sockets_;
  const int number_;
  Waitable waitable_;
  size_t low_water_ = 1;
  Lifetime lifetime_;
};

}  // namespace quorra::inline platform
