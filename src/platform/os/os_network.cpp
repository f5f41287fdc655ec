#include "platform/os/os_network.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <list>

#include "platform/base/errors.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/tcp_link.h"

namespace quorra::inline platform {
namespace {

constexpr int kAcceptsPerTurn = 32;
// A peer has at least this long to prove itself, however many others are waiting.
constexpr Duration kGrace = 250ms;
constexpr Duration kPause = 20ms;

size_t most_strangers() { return std::clamp<size_t>(descriptor_limit() / 4, 1, 4096); }

// Accepts connections, and holds them as strangers until they have proved themselves.
class Listener {
 public:
  Listener(OsLoop& loop, const LinkKey& key, HostPort& address)
      : loop_(loop), key_(key), socket_(loop.context(), bind_socket(address).release()) {
    // At once, so that the port is ours alone, and early callers wait instead of being refused.
    if (::listen(socket_.native_handle(), SOMAXCONN) != 0) throw NetworkError(error_text());
  }

  void start(Network::Acceptor accept) {
    accept_ = std::move(accept);
    await_callers();
  }

 private:
  struct Stranger {
    Time arrived;
    std::unique_ptr<Link> link;
  };

  void await_callers() {
    socket_.async_wait(socket_.wait_read,
                       lifetime_.guard([this](boost::system::error_code) { accept_some(); }));
  }

  void accept_some() {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      if (strangers_.size() >= most_strangers_ && !evict_oldest()) return pause();
      if (!has_descriptor_for_caller() && !evict_oldest()) return pause();
      Descriptor caller(
          accept4(socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (caller) {
        vet(std::move(caller));
      } else if (errno == EAGAIN) {
        break;
      } else if (errno != ECONNABORTED && !evict_oldest()) {
        return pause();  // Out of descriptors or memory. Callers wait in the kernel's backlog.
      }
    }
    await_callers();
  }

  // The kernel hands out the lowest number that is free.
  bool has_descriptor_for_caller() {
    const Descriptor next(fcntl(socket_.native_handle(), F_DUPFD_CLOEXEC, 0));
    const size_t limit = descriptor_limit();
    return next && next.get() + std::min(kSpareDescriptors, limit / 4) < limit;
  }

  void pause() {
    loop_.after(kPause, lifetime_.guard([this] { await_callers(); }));
  }

  bool evict_oldest() {
    if (strangers_.empty() || loop_.now() - strangers_.front().arrived < kGrace) return false;
    strangers_.pop_front();
    return true;
  }

  void vet(Descriptor caller) {
    const auto stranger = strangers_.insert(strangers_.end(), Stranger{loop_.now()});
    stranger->link =
        std::make_unique<TcpLink>(loop_, key_, std::move(caller), [this, stranger](bool proved) {
          std::unique_ptr<Link> link = std::move(stranger->link);
          strangers_.erase(stranger);
          if (proved) accept_(std::move(link));
        });
  }

  OsLoop& loop_;
  const LinkKey key_;
  asio::posix::stream_descriptor socket_;
  Network::Acceptor accept_;
  const size_t most_strangers_ = most_strangers();
  std::list<Stranger> strangers_;
  Lifetime lifetime_;
};

}  // namespace

struct OsNetwork::Parts {
  OsLoop& loop;
  LinkKey key;
  std::string address;
  std::optional<Listener> listener;
  bool lends = false;
};

OsNetwork::OsNetwork(OsLoop& loop, const Credentials& credentials)
    : parts_(new Parts{loop, LinkKey(credentials)}) {}

OsNetwork::OsNetwork(OsLoop& loop, const Credentials& credentials, const std::string& bind_address)
    : OsNetwork(loop, credentials) {
  try {
    HostPort address = HostPort::parse(bind_address);
    parts_->listener.emplace(loop, parts_->key, address);
    parts_->address = address.text();
  } catch (const NetworkError& error) {
    throw UserError("cannot listen at " + bind_address + ": " + error.what() +
                    ".\n  This node has not started.\n  Give it another address.");
  }
}

OsNetwork::~OsNetwork() = default;

const std::string& OsNetwork::address() const { return parts_->address; }

std::unique_ptr<Link> OsNetwork::connect(const std::string& address) {
  return std::make_unique<TcpLink>(parts_->loop, parts_->key, address, parts_->lends);
}

void OsNetwork::lend_payload() { parts_->lends = true; }

void OsNetwork::listen(Acceptor accept) {
  QUORRA_CHECK(parts_->listener.has_value());
  parts_->listener->start(std::move(accept));
}

}  // namespace quorra::inline platform
