// Whichever library does the work, a cipher gives OpenSSL's bytes, and opens nothing that was
// altered.
#include "platform/os/cipher.h"

#include <algorithm>

#include "harness.h"

namespace quorra {

void fuzz(ByteView input) {
  Decoder decoder(input);
  const auto kind = static_cast<CipherKind>(decoder.next<uint8_t>() % 4);
  const auto number = decoder.next<uint64_t>();
  const auto altered_bit = decoder.next<uint32_t>();
  const Bytes header = encode(decoder.next<uint32_t>());
  Bytes text(decoder.next<uint16_t>() + 1);
  std::copy_n(input.begin(), std::min(input.size(), text.size()), text.begin());
  const Digest key = keyed_digest({}, input);

  Bytes sealed(text.size() + Cipher::kTagBytes), expected(sealed.size()), opened(text.size());
  Cipher::make(kind, key, true)->seal(number, header, text, sealed.data());
  Cipher::from_openssl(kind, key, true)->seal(number, header, text, expected.data());
  QUORRA_CHECK(sealed == expected);

  const auto opener = Cipher::make(kind, key, false);
  QUORRA_CHECK(opener->open(number, header, sealed, opened.data()) && opened == text);
  sealed[altered_bit / 8 % sealed.size()] ^= std::byte(1 << altered_bit % 8);
  QUORRA_CHECK(!opener->open(number, header, sealed, sealed.data()));
}

std::vector<Bytes> fuzz_seeds() {
  std::vector<Bytes> seeds;
  for (const uint8_t kind : {0, 1, 2, 3})
    seeds.push_back(joined({encode(kind), Bytes(16), encode(uint16_t{800})}));
  return seeds;
}

}  // namespace quorra
