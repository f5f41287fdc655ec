#pragma once

#include <map>

#include "platform/env/network.h"
#include "platform/os/handshake.h"
#include "platform/os/socket.h"

namespace quorra::inline platform {

// Calls servers by way of relays (relay.h), or directly while there are none. It prefers a relay on
// the server's own host, and otherwise spreads the servers over the relays. It passes over a relay
// that refuses calls, leaves them unanswered or does not reach that server, for as long as another
// does better.
//
// Use it only on the loop's thread.
class RelayDialer : public std::enable_shared_from_this<RelayDialer> {
 public:
  using Relays = std::function<std::vector<Address>()>;

  // `relays` is asked at the first call, and again every few seconds while there are calls.
  RelayDialer(OsLoop& loop, const LinkKey& key, Relays relays)
      : loop_(loop), key_(key), list_(std::move(relays)), seed_(loop.random()) {}

  // As Socket::dial. The socket comes only once the server's machine has taken the call.
  [[nodiscard]] std::shared_ptr<void> dial(const Address& server, Socket::Dialed done);

 private:
  class Call;
  struct Record {
    Time doubted_from = Time::max();  // unless it answers first
    Time last_called;
  };

  std::vector<Address> best_first_for(const Address& server);

  OsLoop& loop_;
  const LinkKey key_;
  const Relays list_;
  const uint64_t seed_;
  std::vector<Address> relays_;
  Time list_again_at_ = Time::min();
  // By relay and server. With no server, it is of the relay's own answers.
  std::map<std::pair<Address, Address>, Record> records_;
};

}  // namespace quorra::inline platform
