#pragma once

#include <memory>
#include <string>

#include "platform/env/network.h"
#include "platform/os/credentials.h"
#include "platform/os/os_loop.h"

namespace quorra::inline platform {

// How the reason given to on_closed begins when the peer has another secret, study, protocol
// version or address. Trying that same peer again will not help.
constexpr std::string_view kHandshakeRefused = "handshake refused";
// How it ends if the peer belongs to this study, and has another protocol version.
constexpr std::string_view kUseOneRelease = "use one release of Quorra throughout";

// When any listener of this process last refused such a peer, or Time::min(). Thread-safe.
Time last_call_from_another_release();

// The real Network: encrypted links over TCP, as specified in docs/operating/security.md. An
// address is "host:port", where the host is a name, an IPv4 address, or an IPv6 address in
// brackets.
//
// Use it and its links only on the loop's thread, or while the loop is not running. Links may
// outlive it, but not the loop.
class OsNetwork final : public Network {
 public:
  // Can only connect.
  OsNetwork(OsLoop& loop, const Credentials& credentials);
  // Binds at once, to that host alone; port 0 lets the kernel choose. Throws UserError.
  // `host` is the name by which others dial it, if not the one that is bound.
  OsNetwork(OsLoop& loop, const Credentials& credentials, const std::string& bind_address,
            const std::string& host = {});
  ~OsNetwork() override;

  // The host as it was given, with the real port. Callers must dial exactly this.
  const std::string& address() const;

  // Later links go by way of the relays that this lists, whenever it lists any (relay_dialer.h).
  void call_through(std::function<std::vector<Address>()> relays);

  // A client then asks this machine's other processes for resumption keys before its first link.
  // It, or a node, also hands its own to later ones (neighbours.h). Call it before any link.
  void share_keys_with_neighbours();

  std::unique_ptr<Link> connect(const std::string& address) override;
  void listen(Acceptor accept) override;
  Duration backlog() const override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace quorra::inline platform
