#include "platform/os/key_exchanges.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>

namespace quorra::inline platform {
namespace {

constexpr CipherKind kCipher = CipherKind::kAes256Gcm;

// In a new process, since OpenSSL reads its settings once.
void expect_at_site(const std::string& settings, const std::function<bool()>& holds) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto exit_with_verdict = [&] {
    const std::string path = testing::TempDir() + "openssl-" + std::to_string(getpid());
    std::ofstream(path) << "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n"
                        << settings << "\n";
    setenv("OPENSSL_CONF", path.c_str(), 1);
    const bool verdict = holds();
    unlink(path.c_str());
    _exit(verdict ? 0 : 1);
  };
  EXPECT_EXIT(exit_with_verdict(), testing::ExitedWithCode(0), "") << settings;
}

// Whether a dialer's first words have this extension of TLS's, from its type onwards.
bool hello_has(std::string_view extension) {
  const Bytes hello = KeyExchange({}, kCipher, true).advance({});
  return text_of(hello).find(extension) != std::string_view::npos;
}

TEST(KeyExchange, IsOnlyInTheSitesGroups) {
  using std::operator""sv;
  expect_at_site("Groups = P-521", [] { return hello_has("\0\x0a\0\4\0\2\0\x19"sv); });
  expect_at_site("Groups = X448", [] { return hello_has("\0\x0a\0\4\0\2\0\x1e"sv); });
}

// Without one, the study's secret alone would open a recorded link, and the resumption keys in it.
TEST(KeyExchange, IsEphemeralEvenWhereTheSiteWouldDoWithout) {
  using std::operator""sv;
  expect_at_site("Options = AllowNoDHEKEX", [] { return hello_has("\0\x2d\0\2\1\1"sv); });
}

}  // namespace
}  // namespace quorra::inline platform
