#include "platform/os/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>

#include "platform/base/errors.h"

namespace quorra::inline platform {
namespace {

bool is_v4(const Endpoint& endpoint) { return endpoint.any.sa_family == AF_INET; }

// Where else on this machine the name may lead, if `bound` is where it should.
std::vector<Endpoint> twins_of(const Endpoint& bound, const std::string& name) {
  const HostPort published{name, bound.port()};
  if (published.is_numeric() || (!is_v4(bound) && IN6_IS_ADDR_UNSPECIFIED(&bound.v6.sin6_addr)))
    return {};
  std::vector<Endpoint> twins;
  // Every IPv6 address, since other machines may know the name better than this one's /etc/hosts.
  if (is_v4(bound)) twins = resolve({"::", bound.port()});
  for (const Endpoint& other : resolve(published)) {
    const auto is_it = [&](const Endpoint& one) {
      return std::memcmp(&one, &other, other.size()) == 0;
    };
    const bool covered = is_v4(bound) && (!is_v4(other) || bound.v4.sin_addr.s_addr == INADDR_ANY);
    if (!covered && !is_it(bound) && std::ranges::none_of(twins, is_it)) twins.push_back(other);
  }
  return twins;
}

// Nothing, if another has one of them. Those that this machine lacks need no holding.
std::optional<std::vector<Descriptor>> hold(const std::vector<Endpoint>& endpoints) {
  std::vector<Descriptor> held;
  for (const Endpoint& endpoint : endpoints) {
    Descriptor socket = open_socket(endpoint);
    const int on = 1;
    if (!is_v4(endpoint)) setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &on, sizeof on);
    if (bind(socket.get(), &endpoint.any, endpoint.size()) == 0) {
      held.push_back(std::move(socket));
    } else if (errno == EADDRINUSE) {
      return std::nullopt;
    }
  }
  return held;
}

}  // namespace

HostPort HostPort::parse(const std::string& text) {
  const size_t colon = text.rfind(':');
  if (colon != std::string::npos && colon > 0) {
    HostPort address{text.substr(0, colon)};
    if (address.host.starts_with('[') && address.host.ends_with(']')) {
      address.host = address.host.substr(1, colon - 2);
    }
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
    if (error == std::errc() && stop == end) return address;
  }
  throw NetworkError(fmt::format("\"{}\" is not an address of the form host:port", text));
}

std::optional<HostPort> HostPort::to_dial(const std::string& text) try {
  const HostPort address = parse(text);
  const auto may_be_in_host = [](unsigned char letter) {
    return std::isalnum(letter) || std::string_view("-._:%").find(letter) != std::string_view::npos;
  };
  const bool is_usable = address.port != 0 && !address.host.empty() && address.text() == text &&
                         std::ranges::all_of(address.host, may_be_in_host) &&
                         (address.host.find(':') == std::string::npos || address.is_numeric());
  return is_usable ? std::optional(address) : std::nullopt;
} catch (const NetworkError&) {
  return std::nullopt;
}

std::string HostPort::text() const {
  const bool v6 = host.find(':') != std::string::npos;
  return (v6 ? "[" + host + "]" : host) + ":" + std::to_string(port);
}

bool HostPort::is_numeric() const {
  in6_addr ignored;
  return inet_pton(AF_INET, host.c_str(), &ignored) || inet_pton(AF_INET6, host.c_str(), &ignored);
}

Endpoint Endpoint::local_end_of(int socket) {
  Endpoint endpoint;
  socklen_t size = sizeof endpoint;
  getsockname(socket, &endpoint.any, &size);
  return endpoint;
}

bool Endpoint::is_loopback() const {
  if (any.sa_family == AF_INET) return ntohl(v4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  return IN6_IS_ADDR_LOOPBACK(&v6.sin6_addr);
}

std::vector<Endpoint> resolve(const HostPort& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  const std::string port = std::to_string(address.port);
  addrinfo* found = nullptr;
  if (getaddrinfo(address.host.c_str(), port.c_str(), &hints, &found) != 0) return {};
  std::vector<Endpoint> endpoints;
  for (const addrinfo* entry = found; entry; entry = entry->ai_next) {
    std::memcpy(&endpoints.emplace_back().v6, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(found);
  std::ranges::stable_partition(endpoints, is_v4);
  return endpoints;
}

Descriptor open_socket(const Endpoint& endpoint) {
  Descriptor opened(socket(endpoint.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Loopback has no congestion, but BBR would still pace it, with a timer for each packet. Anyone
  // may choose Reno. Once a socket has connected, its pacing can no longer be turned off.
  constexpr std::string_view kUnpaced = "reno";
  if (opened && endpoint.is_loopback()) {
    setsockopt(opened.get(), IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  }
  return opened;
}

Descriptor open_datagram_socket(const Endpoint& endpoint) {
  return Descriptor(socket(endpoint.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Descriptor bind_socket(HostPort& address) {
  std::string problem = "the host name is unknown";
  for (const Endpoint& endpoint : resolve(address)) {
    Descriptor socket = open_socket(endpoint);
    const int on = 1;
    if (socket && setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
        bind(socket.get(), &endpoint.any, endpoint.size()) == 0) {
      address.port = Endpoint::local_end_of(socket.get()).port();
      return socket;
    }
    problem = error_text();
  }
  throw UserError(
      fmt::format("cannot listen at {}: {}.\n  This node has not started.\n  Name an "
                  "address of this machine, with a free port, or with port 0 for any.",
                  address.text(), problem));
}

BoundPort bind_port(HostPort& address, const std::string& name) {
  constexpr int kTriesForAnyPort = 100;
  for (int left = address.port == 0 ? kTriesForAnyPort : 1; left > 0; --left) {
    HostPort chosen = address;
    Descriptor socket = bind_socket(chosen);
    if (auto twins = hold(twins_of(Endpoint::local_end_of(socket.get()), name))) {
      address = chosen;
      return {std::move(socket), std::move(*twins)};
    }
  }
  throw UserError(
      fmt::format("cannot listen at {}: that port is in use on another address of {}.\n  This node "
                  "has not started.\n  Choose a free port, or give --host a numeric address.",
                  address.text(), name));
}

}  // namespace quorra::inline platform
