#include "platform/os/os_network.h"

#include "platform/base/errors.h"
#include "platform/os/listener.h"
#include "platform/os/tcp_link.h"

namespace quorra::inline platform {
namespace {

constexpr size_t kMostStrangers = 4096;

}  // namespace

struct OsNetwork::Parts {
  OsLoop& loop;
  LinkKey key;
  std::string address;
  KeyExchanges exchanges{loop};
  std::optional<Listener> listener;
};

OsNetwork::OsNetwork(OsLoop& loop, const Credentials& credentials)
    : parts_(new Parts{loop, LinkKey(credentials)}) {}

OsNetwork::OsNetwork(OsLoop& loop, const Credentials& credentials, const std::string& bind_address,
                     const std::string& host)
    : OsNetwork(loop, credentials) {
  try {
    HostPort address = HostPort::parse(bind_address);
    const std::string name = host.empty() ? address.host : host;
    parts_->listener.emplace(loop, bind_port(address, name), kMostStrangers);
    parts_->address = HostPort{name, address.port}.text();
    parts_->key.is_node = true;
  } catch (const NetworkError& error) {
    throw UserError("cannot listen at " + bind_address + ": " + error.what() +
                    ".\n  This node has not started.\n  Give it another address.");
  }
}

OsNetwork::~OsNetwork() = default;

const std::string& OsNetwork::address() const { return parts_->address; }

std::unique_ptr<Link> OsNetwork::connect(const std::string& address) {
  return std::make_unique<TcpLink>(parts_->loop, parts_->key, address);
}

void OsNetwork::listen(Acceptor accept) {
  QUORRA_CHECK(parts_->listener.has_value());
  parts_->listener->start([&parts = *parts_, accept](Descriptor caller, const Task& release) {
    const auto stranger = std::make_shared<std::unique_ptr<Link>>();
    const auto vetted = [&accept, release, &held = *stranger](bool proved) {
      std::unique_ptr<Link> link = std::move(held);
      release();
      if (proved) accept(std::move(link));
    };
    *stranger = std::make_unique<TcpLink>(parts.loop, parts.key, parts.address, std::move(caller),
                                          parts.exchanges, vetted);
    return stranger;
  });
}

}  // namespace quorra::inline platform
