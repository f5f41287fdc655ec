// The bytes of a link, which is an encrypted TCP connection. Numbers are little-endian.
//
// Every lasting key is HMAC-SHA256 of the study's secret, over the key's purpose and the timeline's
// name. That name is public: the first 8 bytes of the key for "timeline", made with an empty name.
//
// 1. The dialer sends its hello, the listener its hello and proof, and the dialer its proof.
//
//      Bytes  A hello has                                              The two must
//      6      "QUORRA"                                                 agree
//      2      the protocol's version                                   agree
//      8      XXH3 of the timeline                                     agree
//      8      XXH3 of the listener's host:port, dialled or published   agree
//      1      1 from the dialer, 2 from the listener                   differ
//      1      1 from a node, whose key exchange goes before a client's
//      1      the ciphers that its machine allows, as bits             share a suite
//      5      zeros
//      32     random bytes
//
//    A proof is HMAC-SHA256, under the link key, of the dialer's hello, the listener's, and the
//    word "dialer" or "listener". The address keeps a stranger at a dead node's port from relaying
//    to a live one. Before its proof, a caller gets 96 bytes read and 10 s. Such callers may hold a
//    quarter of the descriptors, up to 4,096, and then displace the oldest that has had 250 ms. At
//    etcd's ports the limits are 1,024 and 5 s.
//
// 2. They agree on the link's secret, in the notes below. A session key is made like a proof, with
//    the word "session". If they share a resumption key, the secret is HMAC-SHA256 of the session
//    key under that. Otherwise it is exported, as "EXPORTER-quorra-link", from an ephemeral TLS 1.3
//    handshake with the session key pre-shared. A relay that forges notes can only force a key
//    exchange, or delay the link by up to 15 minutes.
//
// 3. Records (records.h) then carry frames (frames.h). A record's number is its nonce. Each
//    direction has its own key, which changes every 2^20 records. The first frame each way has up
//    to eight resumption keys: a name of 8 bytes, 32 random ones, and the nanoseconds left, in 8.
//    Each hour a key's name and value become its HMAC-SHA256 of "name" and of "next", so a resumed
//    link gets its forward secrecy up to an hour after it opens. A core dump can open older ones.
//
// The ciphers' bits 0, 1 and 2 are the suites AES-128-GCM, AES-256-GCM and ChaCha20-Poly1305, and a
// link uses the first that both allow. Its records use AES-128-OCB instead if both set bit 3 and
// either sets bit 7 (cipher_offer.h). The proofs cover the hellos, so a relay cannot sway that.
#pragma once

#include "platform/env/network.h"
#include "platform/os/handshake.h"
#include "platform/os/key_exchanges.h"
#include "platform/os/records.h"
#include "platform/os/resumption_keys.h"

namespace quorra::inline platform {

// Held by what is expected to bring a client its first resumption keys: one of its links, or a call
// to a neighbour. Its other links wait until this is destroyed, so that one key exchange at most
// serves them all.
struct FirstExchange {
  ~FirstExchange() {
    for (const Task& wake : waiting) wake();
  }
  std::vector<Task> waiting;
};

// What a process brings to each of its links.
struct LinkEnd {
  LinkKey key;
  Socket::Dial dial;
  std::shared_ptr<ResumptionKeys> resumption = std::make_shared<ResumptionKeys>();
  std::shared_ptr<std::weak_ptr<FirstExchange>> first_exchange =
      std::make_shared<std::weak_ptr<FirstExchange>>();
};

// Takes a new connection as far as a secret that only its two ends know: the handshake, and then a
// resumption or else a key exchange. It reads nothing that comes after.
class LinkOpening {
 public:
  // Each may destroy the opening, except the first.
  struct Handlers {
    Task on_proved;  // the peer holds the study's secret
    std::function<void(const RecordKeys& keys)> on_agreed;
    std::function<void(const std::string& reason)> on_failed;
  };

  // A listener has `exchanges`, and a dialer none. That and `socket` must outlive the opening.
  LinkOpening(OsLoop& loop, Socket& socket, LinkEnd end, const Address& listener,
              KeyExchanges* exchanges, Handlers handlers);

  bool peer_is_node() const { return handshake_.peer_is_node(); }
  // When the peer last said something, once it has proved itself. Its silence does not count while
  // it is waiting for this side.
  std::optional<Time> last_heard() const { return owes_answer_ ? loop_.now() : last_heard_; }
  // Keep it until the peer has told its keys, or the link has closed. It may be null.
  std::shared_ptr<FirstExchange> first_exchange() const { return first_exchange_; }

 private:
  // After the handshake the two sides speak in notes. Each is its kind in one byte, the size of its
  // body in two, and the body.
  enum class Note : uint8_t {
    kResume = 1,  // from the dialer, with the name of a resumption key
    kResumed,     // the listener has that key
    kUnknown,     // it has not
    kTls,         // a part of the key exchange
    kWait,        // the dialer is in line for that
  };
  static constexpr size_t kNoteHeadBytes = 3;
  using Step = void (LinkOpening::*)();

  bool is_dialer() const { return exchanges_ == nullptr; }
  // A task that takes `step` if the opening is still there, and reports any failure.
  Task task(Step step);
  void say(Note note, ByteView body = {});
  void greet();
  void await_first_exchange();
  void stop_awaiting();
  void offer();
  void read_note();
  void hear_as_dialer(Note note, ByteView body);
  void hear_as_listener(Note note, ByteView body);
  void await_own_turn(ByteView heard);
  void advance_as_dialer();
  void join_line(ByteView heard);
  void reassure();
  void leave_line();
  void go_on_with_exchange(ByteView said);
  void resume(const ResumptionKeys::Key& key);
  void agree(const Digest& secret);

  // What a listener shares with the thread that works for it.
  struct Work {
    std::optional<KeyExchange> exchange;
    Bytes said;
    std::exception_ptr failure;
  };

  OsLoop& loop_;
  Socket& socket_;
  const LinkEnd end_;
  KeyExchanges* const exchanges_;
  const Handlers handlers_;
  Handshake handshake_;
  Bytes note_ = Bytes(kNoteHeadBytes);
  size_t note_filled_ = 0;
  std::optional<ResumptionKeys::Key> offered_;     // if this is the dialer
  std::shared_ptr<FirstExchange> first_exchange_;  // if this is that link
  bool awaits_first_exchange_ = false;
  bool dialer_has_keys_ = false;
  bool has_answered_ = false;  // the first part of the key exchange
  bool owes_answer_ = false;
  Bytes heard_;  // by a dialer, until its turn
  std::shared_ptr<Work> work_;
  std::shared_ptr<void> place_in_line_;
  std::optional<Time> last_heard_;
  Lifetime lifetime_;
};

}  // namespace quorra::inline platform
