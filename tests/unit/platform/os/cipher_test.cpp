#include "platform/os/cipher.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>

#include "platform/os/handshake.h"
#include "platform/os/key_exchanges.h"
#include "platform/os/os_network.h"

namespace quorra::inline platform {
namespace {

using enum CipherKind;

constexpr uint8_t k128 = CipherOffer::bit(kAes128Gcm), k256 = CipherOffer::bit(kAes256Gcm),
                  kChaCha = CipherOffer::bit(kChaCha20Poly1305),
                  kOcb = CipherOffer::bit(kAes128Ocb), kAll = k128 | k256 | kChaCha | kOcb,
                  kSlow = CipherOffer::kGcmIsSlow;

// Test case 2 of GCM's specification.
TEST(Cipher, GcmIsTheStandardOne) {
  Bytes sealed(32);
  Cipher::make(kAes128Gcm, {}, true)->seal(0, {}, Bytes(16), sealed.data());
  EXPECT_EQ(text_of(sealed),
            "\x03\x88\xda\xce\x60\xb6\xa3\x92\xf3\x28\xc2\xb9\x71\xb2\xfe\x78"
            "\xab\x6e\x47\xd4\x2c\xec\x13\xbd\xf5\x3a\x67\xb2\x12\x57\xbd\xdf");
}

// The wide code has a path for each number of blocks, up to 48 at once.
TEST(Cipher, GivesOpensslsBytesAtEverySize) {
  Digest key;
  fill_random(key);
  const ByteView header = bytes_of("head");
  for (const CipherKind kind : {kAes128Gcm, kAes256Gcm, kChaCha20Poly1305, kAes128Ocb}) {
    const auto sealer = Cipher::make(kind, key, true), opener = Cipher::make(kind, key, false);
    const auto reference = Cipher::from_openssl(kind, key, true);
    for (size_t size = 1; size <= 65'536; size += size < 2500 ? 1 : 309) {
      const uint64_t number = size << 40 | size;
      Bytes text(size), expected(size + Cipher::kTagBytes);
      fill_random(text);
      reference->seal(number, header, text, expected.data());
      Bytes record = text;
      record.resize(expected.size());
      sealer->seal(number, header, std::span(record).first(size), record.data());
      ASSERT_TRUE(record == expected) << size;
      ASSERT_TRUE(opener->open(number, header, record, record.data())) << size;
      record.resize(size);
      ASSERT_TRUE(record == text) << size;
    }
  }
}

TEST(CipherOffer, ALinkUsesOnlyWhatBothEndsAllow) {
  for (int pair = 0; pair < 1 << 16; ++pair) {
    const CipherOffer one{static_cast<uint8_t>(pair)}, other{static_cast<uint8_t>(pair >> 8)};
    const auto agreed = AgreedCiphers::between(one, other);
    ASSERT_EQ(agreed.has_value(), (one.bits & other.bits & (k128 | k256 | kChaCha)) != 0);
    if (!agreed) continue;
    ASSERT_TRUE(one.bits & other.bits & CipherOffer::bit(agreed->records));
    ASSERT_TRUE(one.bits & other.bits & CipherOffer::bit(agreed->key_exchange) & ~kOcb);
    const AgreedCiphers reverse = AgreedCiphers::between(other, one).value();
    ASSERT_EQ(reverse.records, agreed->records);
    ASSERT_EQ(reverse.key_exchange, agreed->key_exchange);
  }
}

TEST(CipherOffer, OcbIsOnlyForAnEndWithoutWideVectors) {
  EXPECT_EQ(AgreedCiphers::between({kAll}, {kAll}).value().records, kAes128Gcm);
  EXPECT_EQ(AgreedCiphers::between({kAll}, {kAll | kSlow}).value().records, kAes128Ocb);
}

// OpenSSL reads its settings once, so each is tried in a new process, which exits with its offer.
void expect_offer(const std::string& setting, uint8_t bits) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto exit_with_offer = [&] {
    const std::string path = testing::TempDir() + "openssl-" + std::to_string(getpid());
    std::ofstream(path) << "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n"
                        << setting << "\n";
    setenv("OPENSSL_CONF", path.c_str(), 1);
    const CipherOffer offer = CipherOffer::of_this_machine();
    unlink(path.c_str());
    _exit(offer.bits & ~kSlow);
  };
  EXPECT_EXIT(exit_with_offer(), testing::ExitedWithCode(bits), "") << setting;
}

TEST(CipherOffer, KeepsToTheSitesSettings) {
  expect_offer("Groups = P-384", kAll);
  expect_offer("MaxProtocol = TLSv1.2", kAll);
  expect_offer("Ciphersuites = TLS_AES_256_GCM_SHA384", k256);
  expect_offer("Ciphersuites = TLS_AES_128_GCM_SHA256\nMaxProtocol = TLSv1.2", k128);
  expect_offer("Ciphersuites = TLS_AES_128_CCM_SHA256", 0);
  expect_offer("CipherString = DEFAULT:@SECLEVEL=4", k256 | kChaCha);
  // This is OpenSSL's own list.
  expect_offer(
      "Ciphersuites = TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256",
      kAll & ~kOcb);
}

TEST(CipherOffer, KeysCanBeExchangedInEverySuite) {
  for (const CipherKind kind : {kAes128Gcm, kAes256Gcm, kChaCha20Poly1305}) {
    KeyExchange dialer({}, kind, true), listener({}, kind, false);
    listener.advance(dialer.advance(listener.advance(dialer.advance({}))));
    EXPECT_EQ(dialer.secret().value(), listener.secret().value());

    KeyExchange caller({}, kind, true), stranger({std::byte{1}}, kind, false);
    EXPECT_THROW(stranger.advance(caller.advance({})), NetworkError);
  }
}

// Returns why the dialer refuses. A relay leaves only `kept` of the listener's offer.
std::string refusal(uint8_t dialers, uint8_t listeners, std::byte kept = std::byte{0xff}) {
  constexpr size_t kPlaceOfOffer = 26;
  const auto handshake = [](uint8_t bits, Handshake::Side side) {
    LinkKey key({"study", "secret"});
    key.ciphers = {bits};
    return Handshake(key, side, {});
  };
  const auto tell = [](Handshake& hearer, ByteView said) {
    for (const std::byte byte : said) {
      hearer.gap().front() = byte;
      hearer.filled(1);
    }
  };
  Handshake dialer = handshake(dialers, Handshake::Side::kDialer);
  Handshake listener = handshake(listeners, Handshake::Side::kListener);
  tell(listener, dialer.take_output());
  Bytes answer = listener.take_output();
  EXPECT_EQ(answer.at(kPlaceOfOffer), std::byte{listeners});
  answer[kPlaceOfOffer] &= kept;
  try {
    tell(dialer, answer);
  } catch (const HandshakeError& error) {
    return error.what();
  }
  return "";
}

TEST(CipherOffer, EndsWithNoSuiteInCommonSaySo) {
  EXPECT_EQ(refusal(kAll, k256), "");
  const std::string why = refusal(k128, k256);
  EXPECT_NE(why.find("no TLS 1.3 suite in common"), std::string::npos);
  EXPECT_FALSE(why.starts_with(kHandshakeRefused)) << "a live host would be taken for dead";
}

TEST(CipherOffer, ARelayCannotChooseTheCipher) {
  EXPECT_NE(refusal(kAll, kAll, std::byte{kChaCha}).find("different secret"), std::string::npos);
}

}  // namespace
}  // namespace quorra::inline platform
