#pragma once

#include <map>
#include <vector>

#include "platform/curl/transfer.h"
#include "platform/os/timer.h"

namespace quorra::inline platform::curl {

// Makes any number of requests at once, on a loop, and keeps a few idle connections for the next.
// Destroy it before the loop.
class Client {
 public:
  // A request under way. It has no time limit: destroy it to give up, which is allowed inside its
  // callback too. Destroy it before its Client.
  class Call {
   public:
    using Done = std::function<void(Response)>;

    // `done` is called from the loop, once.
    Call(Client& client, Request request, Done done);
    ~Call();

    // Whether any of the request may have reached the server.
    bool has_sent() const { return transfer_.sent_; }

   private:
    friend Client;

    Client& client_;
    Transfer transfer_;
    Done done_;
    Lifetime lifetime_;
  };

  Client(OsLoop& loop, Tls tls);
  Client(const Client&) = delete;
  ~Client();

 private:
  struct Watch;

  static int on_socket(void*, int socket, int wanted, void* self, void*);
  static int on_close(void* self, int socket);
  static int on_timer(void*, long milliseconds, void* self);
  void watch_sockets();
  void act(int socket, int event);

  OsLoop& loop_;
  const Tls tls_;
  void* const multi_;
  std::map<int, int> wanted_;  // of each socket: CURL_POLL_IN, CURL_POLL_OUT or both
  // Empty while libcurl runs. It closes a socket that is still connecting before it says so, by
  // when another thread may have been given its number.
  std::vector<std::unique_ptr<Watch>> watches_;
  std::optional<Timer> timer_;
};

}  // namespace quorra::inline platform::curl
