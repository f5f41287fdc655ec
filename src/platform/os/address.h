#pragma once

#include <netinet/in.h>

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "platform/os/descriptor.h"

namespace quorra::inline platform {

// A connection could not be made, or has broken or been closed.
class NetworkError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct HostPort {
  // From "host:port" or "[host]:port". Throws NetworkError.
  static HostPort parse(const std::string& text);
  // Likewise, for what a user has written. Nothing unless it could be dialled.
  static std::optional<HostPort> to_dial(const std::string& text);
  std::string text() const;
  bool is_numeric() const;

  std::string host;
  uint16_t port = 0;
};

union Endpoint {
  static Endpoint local_end_of(int socket);
  socklen_t size() const { return any.sa_family == AF_INET ? sizeof v4 : sizeof v6; }
  uint16_t port() const { return ntohs(any.sa_family == AF_INET ? v4.sin_port : v6.sin6_port); }
  bool is_loopback() const;

  sockaddr_in6 v6{};
  sockaddr_in v4;
  sockaddr any;
};

// IPv4 first; none if the name is unknown. Blocks, unless the address is numeric.
std::vector<Endpoint> resolve(const HostPort& address);

// A TCP socket that never blocks and closes on exec, or nothing (see errno).
Descriptor open_socket(const Endpoint& endpoint);

// The same, for UDP.
Descriptor open_datagram_socket(const Endpoint& endpoint);

// Binds a socket to `address`, and sets its port if that was 0. Until it listens, it only reserves
// the port: another socket with SO_REUSEADDR may listen there. Throws UserError.
Descriptor bind_socket(HostPort& address);

struct BoundPort {
  Descriptor socket;
  std::vector<Descriptor> twins;  // keep them for as long as the socket listens
};

// The same, for a port that others will dial as `name`. A name may have other addresses on this
// machine, which a caller could try first, and where a stranger could listen. So the port is held
// there too, by sockets that refuse every caller. Blocks, unless both hosts are numeric.
BoundPort bind_port(HostPort& address, const std::string& name);

}  // namespace quorra::inline platform
