// Which cipher a link uses. The machines at both of its ends must allow it
// (journal/link-cipher.md).
#pragma once

#include <optional>

#include "platform/os/cipher.h"

namespace quorra::inline platform {

// What one end says of itself, in one byte of its hello.
struct CipherOffer {
  static constexpr uint8_t bit(CipherKind kind) { return 1 << static_cast<int>(kind); }
  static constexpr uint8_t kGcmIsSlow = 1 << 7;

  // The ciphers of the TLS 1.3 suites that the machine's OpenSSL allows. OCB is in no suite, so it
  // is offered only if the site has not named its suites, and has not turned on FIPS mode.
  static CipherOffer of_this_machine();

  uint8_t bits;
};

struct AgreedCiphers {
  // The same whichever end asks. Nothing if the two have no suite in common.
  static std::optional<AgreedCiphers> between(CipherOffer one, CipherOffer other);

  CipherKind key_exchange, records;
};

}  // namespace quorra::inline platform
