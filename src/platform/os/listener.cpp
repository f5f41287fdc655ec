#include "platform/os/listener.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>

#include "platform/env/network.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::inline platform {
namespace {

constexpr int kAcceptsPerTurn = 128;
// A peer has at least this long to prove itself, however many others are waiting.
constexpr Duration kGrace = 250ms;
constexpr Duration kPause = 20ms;

}  // namespace

Listener::Listener(OsLoop& loop, BoundPort port, size_t most_strangers)
    : loop_(loop),
      socket_(loop.context(), port.socket.release()),
      twins_(std::move(port.twins)),
      most_strangers_(std::clamp<size_t>(descriptor_limit() / 4, 1, most_strangers)) {
  // At once, so that the port is ours alone, and early callers wait instead of being refused.
  if (::listen(socket_.native_handle(), SOMAXCONN) != 0) throw NetworkError(error_text());
}

void Listener::start(Vet vet) {
  vet_ = std::move(vet);
  await_callers();
}

void Listener::await_callers() {
  socket_.async_wait(socket_.wait_read,
                     lifetime_.guard([this](boost::system::error_code) { accept_some(); }));
}

void Listener::accept_some() {
  const Time since = std::exchange(behind_since_, std::nullopt).value_or(loop_.now());
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    if (places_.size() >= most_strangers_ && !evict_oldest()) {
      behind_since_ = since;
      return pause();
    }
    if (!has_descriptor_for_caller() && !evict_oldest()) return pause();
    Descriptor caller(
        accept4(socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (caller) {
      const auto place = places_.insert(places_.end(), Place{loop_.now()});
      place->stranger = vet_(std::move(caller), [this, place] { places_.erase(place); });
    } else if (errno == EAGAIN) {
      return await_callers();
    } else if (errno != ECONNABORTED && !evict_oldest()) {
      return pause();  // Out of descriptors or memory. Callers wait in the kernel's backlog.
    }
  }
  behind_since_ = since;
  await_callers();
}

// The kernel hands out the lowest number that is free.
bool Listener::has_descriptor_for_caller() {
  const Descriptor next(fcntl(socket_.native_handle(), F_DUPFD_CLOEXEC, 0));
  const size_t limit = descriptor_limit();
  return next && next.get() + std::min(kSpareDescriptors, limit / 4) < limit;
}

void Listener::pause() {
  loop_.after(kPause, lifetime_.guard([this] { await_callers(); }));
}

bool Listener::evict_oldest() {
  if (places_.empty() || loop_.now() - places_.front().arrived < kGrace) return false;
  places_.pop_front();
  return true;
}

}  // namespace quorra::inline platform
