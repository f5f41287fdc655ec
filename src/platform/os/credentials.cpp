#include "platform/os/credentials.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <sys/random.h>

#include <cerrno>

#include "platform/base/codec.h"
#include "platform/os/openssl.h"

namespace quorra::inline platform {

Digest keyed_digest(ByteView key, ByteView message) {
  // Every use of OpenSSL begins with a key from here. Its handler at exit would free what a
  // solver's background thread is still using.
  static const bool kReady = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  check_allocated(kReady);
  Digest digest;
  const void* key_data = key.empty() ? digest.data() : key.data();  // OpenSSL refuses null.
  check_allocated(HMAC(EVP_sha256(), key_data, key.size(),
                       reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                       reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return digest;
}

Digest derive_key(const Credentials& credentials, std::string_view purpose) {
  const std::vector<std::string> context{"quorra", std::string(purpose), credentials.study_id};
  return keyed_digest(bytes_of(credentials.secret), encode(context));
}

bool same_secret(ByteView a, ByteView b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

void fill_random(MutableBytes out) {
  while (!out.empty()) {
    const ssize_t count = getrandom(out.data(), out.size(), 0);
    QUORRA_CHECK(count > 0 || errno == EINTR);
    if (count > 0) out = out.subspan(count);
  }
}

}  // namespace quorra::inline platform
