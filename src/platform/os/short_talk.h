#pragma once

#include "platform/os/handshake.h"
#include "platform/os/socket.h"

namespace quorra::inline platform {

// Either side of a handshake, after which each may say one text of up to 1,024 bytes. A text
// follows its size, in two bytes, and is not encrypted. It reads nothing that comes after.
class ShortTalk {
 public:
  // Each may destroy the talk, except the first.
  struct Handlers {
    Task on_proved;
    std::function<void(const std::string& text)> on_heard;
    std::function<void(const std::string& reason)> on_failed;
  };

  // `socket` must outlive the talk. `listener` stands for the address in the handshake.
  ShortTalk(OsLoop& loop, Socket& socket, const LinkKey& key, Handshake::Side side,
            std::string_view listener, Handlers handlers);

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
