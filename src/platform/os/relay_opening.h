// How a caller asks a relay for a server. Numbers are little-endian.
//
// 1. The two shake hands as on a link (link_opening.h), with "relay" for the listener's address.
//    So only a holder of the study's secret gets further, whatever address it has dialled.
// 2. The caller names a server, as host:port. The relay answers with nothing once that server's
//    machine has taken the call, or else with the reason. Each text follows its size, in two bytes.
// 3. The relay then passes bytes both ways. The caller opens a link with the server as if it had
//    dialled it, so the relay learns none of its keys. Whoever alters step 2 can only make that
//    fail.
#pragma once

#include "platform/os/handshake.h"
#include "platform/os/socket.h"

namespace quorra::inline platform {

// Either side of steps 1 and 2. It reads nothing that comes after.
class RelayOpening {
 public:
  // Each may destroy the opening, except the first.
  struct Handlers {
    Task on_proved;
    std::function<void(const std::string& text)> on_heard;
    std::function<void(const std::string& reason)> on_failed;
  };

  // `socket` must outlive the opening.
  RelayOpening(OsLoop& loop, Socket& socket, const LinkKey& key, Handshake::Side side,
               Handlers handlers);

  // Once the peer has proved itself. Throws NetworkError.
  void say(std::string_view text);

 private:
  void advance();
  bool has_heard_all();

  Socket& socket_;
  const Handlers handlers_;
  Handshake handshake_;
  bool is_proved_ = false;
  Bytes heard_ = Bytes(sizeof(uint16_t));
  size_t filled_ = 0;
  Lifetime lifetime_;
};

}  // namespace quorra::inline platform
