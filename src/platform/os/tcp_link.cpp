#include "platform/os/tcp_link.h"

#include "platform/base/errors.h"

namespace quorra::inline platform {
namespace {

constexpr Duration kOpeningDeadline = 10s;
// When every solver resends at once, a few flows lose packet after packet. Their pauses would
// double until they outlasted the congestion by a minute, while the peer's heartbeats still
// arrived. A new link starts afresh, and any message may be sent again on it.
constexpr Duration kStallDeadline = 10s;
// One turn on the loop moves about this many bytes, in at most this many reads.
constexpr size_t kTurnBytes = 1 << 20;
constexpr size_t kTurnReads = 4;
constexpr size_t kTurnPieces = 256;
// Heads and small frames are read through a buffer on the stack, so that idle links cost little.
constexpr size_t kScratchBytes = 16 << 10;
// While payload is arriving, the loop sleeps until this much of it has, or the rest.
constexpr size_t kLowWater = 512 << 10;

// Cuts `parts` down to at most `most` bytes.
std::span<iovec> limit(std::span<iovec> parts, size_t most) {
  size_t used = 0;
  for (; used < parts.size() && most > 0; most -= parts[used++].iov_len) {
    parts[used].iov_len = std::min(parts[used].iov_len, most);
  }
  return parts.first(used);
}

}  // namespace

TcpLink::TcpLink(OsLoop& loop, const LinkKey& key, Handshake::Side side, const Address& listener)
    : loop_(loop),
      handshake_(std::make_unique<Handshake>(key, side, listener)),
      last_heard_(loop.now()) {
  loop_.after(kOpeningDeadline, lifetime_.guard([this] {
    if (stage_ == Stage::kOpening) close("the peer did not answer in time");
  }));
}

TcpLink::TcpLink(OsLoop& loop, const LinkKey& key, const Address& address)
    : TcpLink(loop, key, Handshake::Side::kDialer, address) {
  dialing_ = Socket::dial(loop, address, [this, address](auto socket, const auto& problem) {
    dialing_.reset();
    if (!socket) return close("cannot connect to " + address + ": " + problem);
    socket_ = std::move(socket);
    task (&TcpLink::greet)();
  });
}

TcpLink::TcpLink(OsLoop& loop, const LinkKey& key, const Address& own_address, Descriptor socket,
                 KeyExchanges& exchanges, std::function<void(bool)> vetted)
    : TcpLink(loop, key, Handshake::Side::kListener, own_address) {
  exchanges_ = &exchanges;
  vetted_ = std::move(vetted);
  socket_ = std::make_unique<Socket>(loop, std::move(socket));
  socket_->when_readable(task(&TcpLink::greet));
}

void TcpLink::start(Handlers handlers) {
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
  if (stage_ == Stage::kOpen) loop_.after({}, task(&TcpLink::receive));
}

void TcpLink::send(Bytes head, std::vector<Buffer> payload) {
  if (stage_ == Stage::kClosed) return;
  outgoing_.push(std::move(head), std::move(payload));
  // Waiting for the next turn lets the frames of this one share a system call.
  if (stage_ == Stage::kOpen && !std::exchange(transmitting_, true)) {
    loop_.after({}, task(&TcpLink::transmit));
  }
}

Time TcpLink::last_heard() const {
  if (holding_off_ && socket_) {
    const size_t unread = socket_->unread_bytes();
    if (std::exchange(unread_seen_, unread) != unread) last_heard_ = loop_.now();
  }
  return last_heard_;
}

Task TcpLink::task(Step step) {
  return lifetime_.guard([this, step] {
    if (stage_ == Stage::kClosed) return;
    try {
      (this->*step)();
    } catch (const NetworkError& error) {
      close(error.what());
    }
  });
}

void TcpLink::close(const std::string& reason) {
  stage_ = Stage::kClosed;
  dialing_.reset();
  tls_.reset();
  socket_.reset();
  incoming_ = {};
  outgoing_ = {};
  if (vetted_) return std::exchange(vetted_, nullptr)(false);
  if (const auto handlers = handlers_; handlers && handlers->on_closed) handlers->on_closed(reason);
}

void TcpLink::greet() {
  try {
    while (!handshake_->gap().empty()) {
      say_handshake();
      const size_t count = socket_->read_into(handshake_->gap());
      if (count == 0) return socket_->when_readable(task(&TcpLink::greet));
      handshake_->filled(count);
    }
  } catch (const HandshakeError& error) {
    say_handshake();
    return close(error.what());
  }
  say_handshake();
  if (vetted_) return socket_->when_readable(task(&TcpLink::await_key_exchange));
  exchange_keys();
}

void TcpLink::await_key_exchange() {
  place_in_exchanges_ = exchanges_->add(handshake_->peer_is_node(), task(&TcpLink::exchange_keys));
}

void TcpLink::exchange_keys() {
  if (socket_->peer_has_closed()) return close("closed by the peer");
  tls_ = std::make_unique<TlsStream>(*socket_, handshake_->session_key(), !vetted_);
  open_tls();
}

void TcpLink::say_handshake() {
  const Bytes output = handshake_->take_output();
  if (socket_->write_from(output) < output.size()) throw NetworkError("no room in a new socket");
}

void TcpLink::open_tls() {
  if (tls_->open()) return finish_opening();
  if (tls_->flush()) return socket_->when_readable(task(&TcpLink::open_tls));
  socket_->when_writable(task(&TcpLink::open_tls));
}

void TcpLink::finish_opening() {
  stage_ = Stage::kOpen;
  handshake_.reset();
  socket_->set_patience(kStallDeadline);
  last_heard_ = loop_.now();
  if (handlers_) loop_.after({}, task(&TcpLink::receive));
  transmitting_ = outgoing_.bytes() > 0;
  if (transmitting_) loop_.after({}, task(&TcpLink::transmit));
  if (vetted_) std::exchange(vetted_, nullptr)(true);
}

void TcpLink::receive() {
  std::byte scratch[kScratchBytes];
  for (size_t reads = 0, total = 0; reads < kTurnReads && total < kTurnBytes; ++reads) {
    const MutableBytes gap = incoming_.payload_gap();
    iovec parts[] = {{gap.data(), gap.size()}, {scratch, sizeof scratch}};
    const size_t room = std::min(gap.size(), kTurnBytes) + sizeof scratch;
    const size_t count = tls_->read(limit(parts, room));
    if (count > 0) last_heard_ = loop_.now();
    const size_t in_place = std::min(count, gap.size());
    incoming_.filled(in_place);
    if (!deliver({scratch, count - in_place})) return;
    if (count < room) return await_input();
    total += count;
  }
  loop_.after({}, task(&TcpLink::receive));
}

bool TcpLink::deliver(ByteView input) {
  const auto handlers = handlers_;
  bool alive = true;
  auto note_alive = lifetime_.guard([&alive] { alive = true; });
  while (alive) {
    std::optional<Frame> frame;
    try {
      frame = incoming_.next(input);
    } catch (const CorruptData& error) {
      throw NetworkError(error.what());
    }
    if (!frame) break;
    alive = false;
    handlers->on_frame(frame->head, std::move(frame->payload));
    note_alive();
  }
  return alive;
}

void TcpLink::await_input() {
  // TLS may already hold most of a record that the frame still lacks.
  constexpr size_t kHeld = 2 * kScratchBytes;
  const size_t missing = incoming_.payload_gap().size();
  holding_off_ = missing > kHeld + kScratchBytes;
  unread_seen_ = 0;
  socket_->set_low_water(holding_off_ ? std::min(missing - kHeld, kLowWater) : 1);
  socket_->when_readable(task(&TcpLink::receive));
}

void TcpLink::transmit() {
  iovec room[kTurnPieces];
  const std::span<iovec> parts = limit(outgoing_.peek(room), kTurnBytes + kScratchBytes);
  if (!parts.empty()) outgoing_.drop(tls_->write(parts));
  if (!tls_->flush() || outgoing_.bytes() > 0) {
    return socket_->when_writable(task(&TcpLink::transmit));
  }
  transmitting_ = false;
  if (const auto handlers = handlers_; handlers && handlers->on_drained) handlers->on_drained();
}

}  // namespace quorra::inline platform
