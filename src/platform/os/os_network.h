#pragma once

#include <memory>
#include <string>

#include "platform/env/network.h"
#include "platform/os/credentials.h"
#include "platform/os/os_loop.h"

namespace quorra::inline platform {

// How the reason given to on_closed begins when the peer has another secret, study, protocol
// version or TLS setting. Trying that same peer again will not help.
constexpr std::string_view kHandshakeRefused = "handshake refused";

// The real Network: TCP, as specified in docs/guide/security.md. An address is "host:port", where
// the host is a name, an IPv4 address, or an IPv6 address in brackets.
//
// Use it and its links only on the loop's thread, or while the loop is not running. Links may
// outlive it, but not the loop.
class OsNetwork final : public Network {
 public:
  // Can only connect.
  OsNetwork(OsLoop& loop, const Credentials& credentials);
  // Binds at once, to that host alone; port 0 lets the kernel choose. Throws UserError.
  OsNetwork(OsLoop& loop, const Credentials& credentials, const std::string& bind_address);
  ~OsNetwork() override;

  // The host as it was given, with the real port.
  const std::string& address() const;

  std::unique_ptr<Link> connect(const std::string& address) override;
  void listen(Acceptor accept) override;

  // Links that are dialled from now on may send payload without copying it. LendingStream says what
  // the caller must then guarantee.
  void lend_payload();
  // Smaller pieces are always copied.
  static constexpr size_t kLentFrom = 64 << 10;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace quorra::inline platform
