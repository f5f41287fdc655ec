#pragma once

#include <memory>

#include "platform/http/message.h"
#include "platform/os/credentials.h"

namespace quorra::inline platform::http {

// See issue_certificate().
constexpr char kTlsPurpose[] = "https";

struct ServerConfig {
  std::string bind_address;                    // host:port; port 0 lets the kernel choose
  std::string host;                            // for the URL, if not the one that is bound
  Credentials credentials;                     // HTTPS is always served; HTTP too, unless `tls`
  std::map<std::string, std::string> headers;  // for every response
  // Beyond these, a connection is closed: see Connection::Phase.
  size_t most_connections = 512;
  size_t most_text_bytes = 256 << 20;  // of responses that are not yet sent
};

// An HTTP/1.1 server on one thread of its own, which no client can make wait.
class Server {
 public:
  // Both run on the server's thread, and must not block.
  struct Handlers {
    // Sees each request before its body is read. May change it, or throw Error to refuse it.
    std::function<void(Request&)> admit;
    // Must see to it that `reply` is called.
    std::function<void(Request, Reply reply)> handle;
  };

  // Binds at once. Throws UserError.
  explicit Server(ServerConfig config);
  ~Server();

  const std::string& url() const;
  void start(Handlers handlers);
  // No handler runs afterwards, and replies are ignored.
  void stop();
  // Closes one connection that is slow to read a response's payload, if there is one. Thread-safe.
  void reclaim_payload();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace quorra::inline platform::http
