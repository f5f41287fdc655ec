// No bytes that were chosen without the secret complete a handshake, not even a recorded one's.
#include <algorithm>

#include "harness.h"
#include "platform/os/handshake.h"

namespace quorra {
namespace {

using enum Handshake::Side;
const LinkKey kKey({"study", "secret"});

// Returns the handshake's reply.
Bytes feed(Handshake& handshake, ByteView input, size_t step) {
  while (!input.empty() && !handshake.gap().empty()) {
    const size_t count = std::min({step, input.size(), handshake.gap().size()});
    std::copy_n(input.data(), count, handshake.gap().data());
    handshake.filled(count);
    input = input.subspan(count);
  }
  return handshake.take_output();
}

}  // namespace

void fuzz(ByteView input) {
  for (const auto side : {kDialer, kListener}) {
    Handshake handshake(kKey, side, {});
    try {
      feed(handshake, input, input.size() % 97 + 1);
      QUORRA_CHECK(!handshake.gap().empty());
    } catch (const HandshakeError&) {
    }
  }
}

std::vector<Bytes> fuzz_seeds() {
  Handshake dialer(kKey, kDialer, {}), listener(kKey, kListener, {});
  const Bytes hello = dialer.take_output();
  const Bytes reply = feed(listener, hello, SIZE_MAX);
  return {reply, joined({hello, feed(dialer, reply, SIZE_MAX)})};
}

}  // namespace quorra
