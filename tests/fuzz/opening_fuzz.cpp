// A relay passes on a true handshake, and then says what it likes to one end, in place of notes.
// That end never comes to a key that it has had before, nor to any without a resumption key. The
// same bytes are also read as a list of such keys.
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <set>

#include "harness.h"
#include "platform/os/link_opening.h"

namespace quorra {
namespace {

constexpr ResumptionKeys::Name kName = 7;
constexpr uint8_t kDials = 1, kHasKey = 2;
const LinkKey kKey({"study", "secret"});

Bytes told_key() { return joined({encode(kName), Bytes(32), encode(int64_t{1} << 40)}); }

Bytes note(uint8_t kind, ByteView body = {}) {
  return joined({encode(kind), encode(static_cast<uint16_t>(body.size())), body});
}

void read_as_keys(ByteView told) {
  ResumptionKeys keys;
  keys.learn(told, true);
  QUORRA_CHECK(keys.told().size() <= ResumptionKeys::kMost * told_key().size());
}

}  // namespace

void fuzz(ByteView input) {
  static OsLoop loop;
  static KeyExchanges exchanges(loop, 1, 100);
  static std::set<Digest> seen;
  Decoder decoder(input);
  const auto how = decoder.next<uint8_t>();
  const bool dials = how & kDials;
  const LinkEnd end{kKey};
  if (how & kHasKey) end.resumption->learn(told_key(), true);

  int pair[2];
  QUORRA_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair) == 0);
  Socket own(loop, Descriptor(pair[0])), relay(loop, Descriptor(pair[1]));
  bool is_over = false;
  const auto on_agreed = [&](const RecordKeys& keys) {
    QUORRA_CHECK(how & kHasKey);
    QUORRA_CHECK(seen.insert(keys.sending).second && seen.insert(keys.receiving).second);
    is_over = true;
  };
  const LinkOpening opening(loop, own, end, {}, dials ? nullptr : &exchanges,
                            {[] {}, on_agreed, [&](const std::string&) { is_over = true; }});
  Handshake peer(kKey, dials ? Handshake::Side::kListener : Handshake::Side::kDialer, {});
  while (!peer.gap().empty()) {
    relay.write_from(peer.take_output());
    loop.context().poll();
    peer.filled(relay.read_into(peer.gap()));
  }
  relay.write_from(joined({peer.take_output(), decoder.rest()}));
  shutdown(relay.number(), SHUT_WR);
  while (!is_over) loop.context().run_one();
  read_as_keys(decoder.rest());
}

std::vector<Bytes> fuzz_seeds() {
  const CipherKind cipher = AgreedCiphers::between(kKey.ciphers, kKey.ciphers).value().key_exchange;
  const Bytes hello = KeyExchange({}, cipher, true).advance({});
  const Bytes answer = KeyExchange({}, cipher, false).advance(hello);
  const Bytes listener = encode(kHasKey), dialer = encode(uint8_t{kHasKey | kDials});
  return {joined({listener, note(1, encode(kName))}),
          joined({listener, note(1, encode(kName + 1)), note(4, hello)}),
          joined({dialer, note(2)}),
          joined({dialer, note(3), note(5), note(4, answer)}),
          joined({encode(kDials), note(2)}),
          joined({listener, told_key()})};
}

}  // namespace quorra
