#include "platform/os/os_network.h"

#include "platform/base/errors.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/listener.h"
#include "platform/os/neighbours.h"
#include "platform/os/relay_dialer.h"
#include "platform/os/tcp_link.h"

namespace quorra::inline platform {
namespace {

constexpr size_t kMostStrangers = 4096;
constexpr unsigned kMostExchangeThreads = 4;

}  // namespace

struct OsNetwork::Parts {
  OsLoop& loop;
  LinkEnd end;
  std::string address;
  std::optional<KeyExchanges> exchanges;
  std::set<std::shared_ptr<void>> proved;  // callers whose links are not yet open
  std::optional<Listener> listener;
  std::optional<Neighbours> neighbours;
};

OsNetwork::OsNetwork(OsLoop& loop, const Credentials& credentials)
    : parts_(new Parts{loop,
                       {LinkKey(credentials), std::bind_front(&Socket::dial, std::ref(loop))}}) {}

OsNetwork::OsNetwork(OsLoop& loop, const Credentials& credentials, const std::string& bind_address,
                     const std::string& host)
    : OsNetwork(loop, credentials) {
  try {
    HostPort address = HostPort::parse(bind_address);
    const std::string name = host.empty() ? address.host : host;
    parts_->listener.emplace(loop, bind_port(address, name), kMostStrangers);
    parts_->address = HostPort{name, address.port}.text();
    parts_->end.key.is_node = true;
    parts_->exchanges.emplace(loop, std::clamp(usable_cores() / 2, 1U, kMostExchangeThreads),
                              descriptor_limit() / 4);
  } catch (const NetworkError& error) {
    throw UserError("cannot listen at " + bind_address + ": " + error.what() +
                    ".\n  This node has not started.\n  Give it another address.");
  }
}

OsNetwork::~OsNetwork() = default;

const std::string& OsNetwork::address() const { return parts_->address; }

void OsNetwork::call_through(std::function<std::vector<Address>()> relays) {
  parts_->end.dial = std::bind_front(
      &RelayDialer::dial,
      std::make_shared<RelayDialer>(parts_->loop, parts_->end.key, std::move(relays)));
}

void OsNetwork::share_keys_with_neighbours() {
  LinkEnd& end = parts_->end;
  Neighbours& neighbours = parts_->neighbours.emplace(parts_->loop, end.key, end.resumption);
  if (end.key.is_node) return;
  const auto first_keys = std::make_shared<FirstExchange>();
  *end.first_exchange = first_keys;
  neighbours.ask(first_keys);
}

std::unique_ptr<Link> OsNetwork::connect(const std::string& address) {
  if (parts_->neighbours) parts_->neighbours->answer_if_nobody_does();
  return std::make_unique<TcpLink>(parts_->loop, parts_->end, address);
}

void OsNetwork::listen(Acceptor accept) {
  QUORRA_CHECK(parts_->listener.has_value());
  parts_->listener->start([&parts = *parts_, accept](Descriptor socket, const Task& release) {
    const auto caller = std::make_shared<std::unique_ptr<Link>>();
    const auto on_proved = [&parts, release, held = std::weak_ptr(caller)] {
      parts.proved.insert(held.lock());
      release();
    };
    const auto on_settled = [&parts, &accept, release, held = std::weak_ptr(caller)](bool open) {
      const auto caller = held.lock();
      if (parts.proved.erase(caller) == 0) release();
      if (!open) return;
      if (parts.neighbours) parts.neighbours->answer_if_nobody_does();
      accept(std::move(*caller));
    };
    *caller = std::make_unique<TcpLink>(parts.loop, parts.end, parts.address, std::move(socket),
                                        TcpLink::Door{*parts.exchanges, on_proved, on_settled});
    return caller;
  });
}

Duration OsNetwork::backlog() const {
  if (!parts_->listener) return {};
  return std::max(
      {parts_->listener->backlog(), parts_->exchanges->backlog(), parts_->loop.backlog()});
}

}  // namespace quorra::inline platform
