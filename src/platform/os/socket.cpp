#include "platform/os/socket.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>

namespace quorra::inline platform {
namespace {

constexpr size_t kFirstWindowBytes = 2 << 20;

constexpr int kTcpRtoMaxMs = 44;  // an option that older headers lack

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

msghdr message_of(std::span<const iovec> parts) {
  return {.msg_iov = const_cast<iovec*>(parts.data()), .msg_iovlen = parts.size()};
}

size_t bytes_moved(ssize_t result) {
  if (result < 0 && errno != EAGAIN) throw NetworkError(error_text());
  return std::max<ssize_t>(result, 0);
}

class Dialer {
 public:
  Dialer(OsLoop& loop, const std::string& address, Socket::Dialed done)
      : loop_(loop), done_(std::move(done)) {
    loop_.after({}, lifetime_.guard([this, address] { look_up(address); }));
  }

 private:
  void look_up(const std::string& text) {
    HostPort address;
    try {
      address = HostPort::parse(text);
    } catch (const NetworkError& error) {
      return finish(error.what());
    }
    Task work = [address, untried = untried_] { *untried = resolve(address); };
    Task done = lifetime_.guard([this] { try_next("the host name is unknown"); });
    if (!address.is_numeric()) return loop_.offload_lookup(work, done);
    work();
    done();
  }

  void try_next(const std::string& last_problem) {
    socket_.reset();
    if (untried_->empty()) return finish(last_problem);
    const Endpoint endpoint = untried_->front();
    untried_->erase(untried_->begin());
    Descriptor socket = open_socket(endpoint);
    if (!socket ||
        (connect(socket.get(), &endpoint.any, endpoint.size()) && errno != EINPROGRESS)) {
      return try_next(error_text());
    }
    socket_ = std::make_unique<Socket>(loop_, std::move(socket));
    socket_->when_writable([this] { check_connection(); });
  }

  void check_connection() {
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(socket_->number(), SOL_SOCKET, SO_ERROR, &error, &size);
    error ? try_next(error_text(error)) : finish("");
  }

  // `done` may destroy this.
  void finish(const std::string& problem) {
    std::exchange(done_, nullptr)(std::move(socket_), problem);
  }

  OsLoop& loop_;
  Socket::Dialed done_;
  std::shared_ptr<std::vector<Endpoint>> untried_ = std::make_shared<std::vector<Endpoint>>();
  std::unique_ptr<Socket> socket_;
  Lifetime lifetime_;
};

}  // namespace

size_t Stream::read_into(MutableBytes bytes) {
  const iovec part{bytes.data(), bytes.size()};
  return read({&part, 1});
}

size_t Stream::write_from(ByteView bytes) {
  const iovec part{const_cast<std::byte*>(bytes.data()), bytes.size()};
  return bytes.empty() ? 0 : write({&part, 1});
}

void Stream::write_at_once(ByteView bytes) {
  if (write_from(bytes) < bytes.size()) throw NetworkError("no room in a new socket");
}

std::shared_ptr<void> Socket::dial(OsLoop& loop, const std::string& address, Dialed done) {
  return std::make_shared<Dialer>(loop, address, std::move(done));
}

Socket::Socket(OsLoop& loop, Descriptor socket)
    : loop_sockets_(loop.sockets()), number_(socket.release()), waitable_(loop.context(), number_) {
  loop_sockets_.insert(number_);
  set_option(number_, IPPROTO_TCP, TCP_NODELAY, 1);
  // A peer whose host has vanished is noticed within a minute.
  set_option(number_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(number_, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(number_, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_patience(1min);
  // So that a flow that loses packet after packet still tries often. Kernels before 6.15 refuse it.
  set_option(number_, IPPROTO_TCP, kTcpRtoMaxMs, 2000);
  // A run's link is too short-lived for the kernel to tune its window, and a small one makes every
  // read send an update. A large low-water mark widens it for good; SO_RCVBUF would be capped, and
  // end tuning.
  set_low_water(kFirstWindowBytes);
  set_low_water(1);
}

size_t Socket::read(std::span<const iovec> parts) {
  msghdr message = message_of(parts);
  const ssize_t result = recvmsg(number_, &message, 0);
  if (result == 0) throw NetworkError("closed by the peer");
  return bytes_moved(result);
}

size_t Socket::write(std::span<const iovec> parts) {
  const msghdr message = message_of(parts);
  return bytes_moved(sendmsg(number_, &message, MSG_NOSIGNAL));
}

std::optional<size_t> Socket::peek(MutableBytes room) {
  const ssize_t result = recv(number_, room.data(), room.size(), MSG_PEEK);
  return result == 0 ? std::nullopt : std::optional(bytes_moved(result));
}

void Socket::skip(size_t bytes) {
  if (bytes > 0 && bytes_moved(recv(number_, nullptr, bytes, MSG_TRUNC)) != bytes)
    throw NetworkError("bytes that had arrived are gone");
}

void Socket::end_writing() { shutdown(number_, SHUT_WR); }

void Socket::reset_on_closing() {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(number_, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

void Socket::limit_unsent(size_t bytes) {
  set_option(number_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
}

void Socket::set_patience(Duration patience) {
  set_option(number_, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(patience / 1ms));
}

void Socket::probe_within(Duration patience) {
  set_patience(patience);
  set_option(number_, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(number_, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(patience / 2s));
}

void Socket::set_low_water(size_t bytes) {
  if (std::exchange(low_water_, bytes) != bytes)
    set_option(number_, SOL_SOCKET, SO_RCVLOWAT, bytes);
}

size_t Socket::unread_bytes() const {
  int count = 0;
  ioctl(number_, FIONREAD, &count);
  return count;
}

bool Socket::peer_has_closed() const {
  pollfd watched{.fd = number_, .events = POLLRDHUP};
  return poll(&watched, 1, 0) > 0;
}

void Socket::wait(Waitable::wait_type type, Task ready) {
  waitable_.async_wait(
      type, lifetime_.guard([ready = std::move(ready)](boost::system::error_code) { ready(); }));
}

}  // namespace quorra::inline platform
