#pragma once

#include <memory>

#include "platform/env/network.h"
#include "platform/os/frames.h"
#include "platform/os/handshake.h"
#include "platform/os/key_exchanges.h"
#include "platform/os/socket.h"
#include "platform/os/tls.h"

namespace quorra::inline platform {

// A Link's life: connect, handshake, TLS's handshake, and then frames.
class TcpLink final : public Link {
 public:
  // Dials.
  TcpLink(OsLoop& loop, const LinkKey& key, const Address& address);
  // Answers. `vetted` is told, once, whether the peer proved itself; it may destroy the link.
  // `exchanges` must last until then.
  TcpLink(OsLoop& loop, const LinkKey& key, const Address& own_address, Descriptor socket,
          KeyExchanges& exchanges, std::function<void(bool)> vetted);

  void start(Handlers handlers) override;
  void send(Bytes head, std::vector<Buffer> payload) override;
  size_t queued_bytes() const override { return outgoing_.bytes(); }
  Time last_heard() const override;

 private:
  enum class Stage { kOpening, kOpen, kClosed };
  using Step = void (TcpLink::*)();

  TcpLink(OsLoop& loop, const LinkKey& key, Handshake::Side side, const Address& listener);
  // A task that takes `step` if the link is still there, and closes the link if that fails.
  Task task(Step step);
  void close(const std::string& reason);

  void greet();
  void say_handshake();
  void await_key_exchange();
  void exchange_keys();
  void open_tls();
  void finish_opening();

  void receive();
  // False if a handler destroyed the link.
  bool deliver(ByteView input);
  void await_input();
  void transmit();

  OsLoop& loop_;
  Stage stage_ = Stage::kOpening;
  std::shared_ptr<void> dialing_;
  KeyExchanges* exchanges_ = nullptr;
  std::shared_ptr<void> place_in_exchanges_;
  std::function<void(bool)> vetted_;
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<Handshake> handshake_;
  std::unique_ptr<TlsStream> tls_;
  std::shared_ptr<const Handlers> handlers_;  // shared with any call to them that is under way
  FrameReader incoming_;
  FrameQueue outgoing_;
  bool transmitting_ = false;
  bool holding_off_ = false;  // whether bytes may arrive without waking the loop
  mutable size_t unread_seen_ = 0;
  mutable Time last_heard_;
  Lifetime lifetime_;
};

}  // namespace quorra::inline platform
