#include "platform/os/link_opening.h"

#include "platform/base/codec.h"

namespace quorra::inline platform {
namespace {

constexpr char kOutOfTurn[] = "the peer spoke out of turn";
// The node that a first exchange is with may have stopped, and must not hold up links to others.
constexpr Duration kLongestWaitForKeys = 500ms;

}  // namespace

LinkOpening::LinkOpening(OsLoop& loop, Socket& socket, LinkEnd end, const Address& listener,
                         KeyExchanges* exchanges, Handlers handlers)
    : loop_(loop),
      socket_(socket),
      end_(std::move(end)),
      exchanges_(exchanges),
      handlers_(std::move(handlers)),
      handshake_(end_.key, is_dialer() ? Handshake::Side::kDialer : Handshake::Side::kListener,
                 listener) {
  loop_.after({}, task(&LinkOpening::greet));
}

Task LinkOpening::task(Step step) {
  return lifetime_.guard([this, step] {
    const auto on_failed = handlers_.on_failed;
    try {
      (this->*step)();
    } catch (const NetworkError& error) {
      on_failed(error.what());
    }
  });
}

// Whatever the handshake has yet to say goes in the same packet.
void LinkOpening::say(Note note, ByteView body) {
  QUORRA_CHECK(body.size() <= UINT16_MAX);
  Bytes bytes = handshake_.take_output();
  Encoder(bytes).put(note);
  Encoder(bytes).put(static_cast<uint16_t>(body.size()));
  bytes.insert(bytes.end(), body.begin(), body.end());
  socket_.write_at_once(bytes);
}

void LinkOpening::greet() {
  if (!handshake_.advance(socket_)) return socket_.when_readable(task(&LinkOpening::greet));
  last_heard_ = loop_.now();
  handlers_.on_proved();
  if (!is_dialer()) return read_note();
  if (end_.key.is_node || end_.resumption->preferred()) return offer();
  awaits_first_exchange_ = true;
  loop_.after(kLongestWaitForKeys, task(&LinkOpening::stop_awaiting));
  await_first_exchange();
}

// If whatever it waited for has brought no keys, this link may be the next to try.
void LinkOpening::await_first_exchange() {
  if (!awaits_first_exchange_ || end_.resumption->preferred()) return stop_awaiting();
  const std::shared_ptr<FirstExchange> first = end_.first_exchange->lock();
  if (!first) {
    *end_.first_exchange = first_exchange_ = std::make_shared<FirstExchange>();
    return stop_awaiting();
  }
  socket_.write_at_once(handshake_.take_output());
  owes_answer_ = true;
  first->waiting.emplace_back(
      lifetime_.guard([this] { loop_.after({}, task(&LinkOpening::await_first_exchange)); }));
}

void LinkOpening::stop_awaiting() {
  if (!std::exchange(awaits_first_exchange_, false)) return;
  owes_answer_ = false;
  last_heard_ = loop_.now();
  offer();
}

void LinkOpening::offer() {
  offered_ = end_.resumption->preferred();
  if (!offered_) return await_own_turn({});
  say(Note::kResume, encode(offered_->name));
  socket_.when_readable(task(&LinkOpening::read_note));
}

void LinkOpening::read_note() {
  while (note_filled_ < note_.size()) {
    const size_t count = socket_.read_into(std::span(note_).subspan(note_filled_));
    if (count == 0) return socket_.when_readable(task(&LinkOpening::read_note));
    if ((note_filled_ += count) == kNoteHeadBytes)
      note_.resize(kNoteHeadBytes + decode<uint16_t>(std::span(note_).subspan(1)));
  }
  const Bytes whole = std::exchange(note_, Bytes(kNoteHeadBytes));
  note_filled_ = 0;
  last_heard_ = loop_.now();
  const auto note = static_cast<Note>(whole.front());
  const ByteView body = std::span(whole).subspan(kNoteHeadBytes);
  is_dialer() ? hear_as_dialer(note, body) : hear_as_listener(note, body);
}

void LinkOpening::hear_as_dialer(Note note, ByteView body) {
  if (note == Note::kResumed && !work_) return resume(offered_.value());
  if (note == Note::kUnknown && !work_) return await_own_turn({});
  if (note == Note::kTls && work_) return await_own_turn(body);
  if (note != Note::kWait || !work_) throw NetworkError(kOutOfTurn);
  socket_.when_readable(task(&LinkOpening::read_note));
}

void LinkOpening::hear_as_listener(Note note, ByteView body) {
  if (note == Note::kTls) return join_line(body);
  if (note != Note::kResume || work_ || body.size() != sizeof(ResumptionKeys::Name))
    throw NetworkError(kOutOfTurn);
  const auto key = end_.resumption->find(decode<ResumptionKeys::Name>(body));
  say(key ? Note::kResumed : Note::kUnknown);
  if (key) return resume(*key);
  dialer_has_keys_ = true;
  socket_.when_readable(task(&LinkOpening::read_note));
}

// A dialer works on its own loop, since a solver should not get more threads.
void LinkOpening::await_own_turn(ByteView heard) {
  socket_.write_at_once(handshake_.take_output());
  heard_.assign(heard.begin(), heard.end());
  owes_answer_ = true;
  loop_.when_free(task(&LinkOpening::advance_as_dialer), /*goes_first=*/work_ != nullptr);
}

void LinkOpening::advance_as_dialer() {
  if (!work_) {
    work_ = std::make_shared<Work>();
    work_->exchange.emplace(handshake_.session_key(), handshake_.ciphers().key_exchange, true);
  }
  go_on_with_exchange(work_->exchange->advance(heard_));
}

void LinkOpening::join_line(ByteView heard) {
  const bool has_begun = work_ != nullptr;
  if (!has_begun) work_ = std::make_shared<Work>();
  const Task work = [work = work_, key = handshake_.session_key(),
                     cipher = handshake_.ciphers().key_exchange,
                     heard = Bytes(heard.begin(), heard.end())] {
    try {
      if (!work->exchange) work->exchange.emplace(key, cipher, false);
      work->said = work->exchange->advance(heard);
    } catch (...) {
      work->failure = std::current_exception();
    }
  };
  place_in_line_ =
      exchanges_->add(has_begun || handshake_.peer_is_node(), work, task(&LinkOpening::leave_line));
  if (!place_in_line_) throw NetworkError("too many are waiting for a key exchange");
  owes_answer_ = true;
  if (!has_begun) loop_.after(kReassurancePeriod, task(&LinkOpening::reassure));
}

void LinkOpening::reassure() {
  if (has_answered_) return;
  if (socket_.peer_has_closed()) throw NetworkError("closed by the peer");
  say(Note::kWait);
  loop_.after(kReassurancePeriod, task(&LinkOpening::reassure));
}

void LinkOpening::leave_line() {
  place_in_line_.reset();
  has_answered_ = true;
  if (work_->failure) std::rethrow_exception(work_->failure);
  go_on_with_exchange(std::exchange(work_->said, {}));
}

void LinkOpening::go_on_with_exchange(ByteView said) {
  owes_answer_ = false;
  last_heard_ = loop_.now();
  if (!said.empty()) say(Note::kTls, said);
  const std::optional<Digest>& secret = work_->exchange->secret();
  if (!secret) return socket_.when_readable(task(&LinkOpening::read_note));
  // Only for a node that brings none. Clients come and go too often to have keys made for them.
  if (!is_dialer() && !dialer_has_keys_ && handshake_.peer_is_node())
    end_.resumption->make_one_if_empty();
  agree(*secret);
}

void LinkOpening::resume(const ResumptionKeys::Key& key) {
  agree(keyed_digest(key.secret, handshake_.session_key()));
}

void LinkOpening::agree(const Digest& secret) {
  const auto on_agreed = handlers_.on_agreed;
  on_agreed(RecordKeys::from(handshake_.ciphers().records, secret, is_dialer()));
}

}  // namespace quorra::inline platform
