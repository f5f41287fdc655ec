#include "platform/os/cipher_offer.h"

#include "platform/os/tls.h"

namespace quorra::inline platform {

using enum CipherKind;

CipherOffer CipherOffer::of_this_machine() {
  static const CipherOffer kOffer = [] {
    const SiteSuites site = site_suites();
    uint8_t bits = Cipher::has_wide_gcm() ? 0 : kGcmIsSlow;
    for (const CipherKind kind : site.allowed) {
      if (Cipher::exists(kind)) bits |= bit(kind);
    }
    if (!site.are_named && (bits & bit(kAes128Gcm)) && Cipher::exists(kAes128Ocb))
      bits |= bit(kAes128Ocb);
    return CipherOffer{bits};
  }();
  return kOffer;
}

std::optional<AgreedCiphers> AgreedCiphers::between(CipherOffer one, CipherOffer other) {
  const auto both_allow = [&](CipherKind kind) {
    return (one.bits & other.bits & CipherOffer::bit(kind)) != 0;
  };
  const bool ocb_is_faster = (one.bits | other.bits) & CipherOffer::kGcmIsSlow;
  for (const CipherKind kind : {kAes128Gcm, kAes256Gcm, kChaCha20Poly1305}) {
    if (both_allow(kind))
      return AgreedCiphers{kind, ocb_is_faster && both_allow(kAes128Ocb) ? kAes128Ocb : kind};
  }
  return std::nullopt;
}

}  // namespace quorra::inline platform
